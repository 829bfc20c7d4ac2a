// Command fenmark-switch runs one or many simulated switches.
// Only fenmark starts it.
package main

import "fenmark.example/fenmark/internal/sim/device"

func main() { device.RunMain(device.RunSwitches) }
