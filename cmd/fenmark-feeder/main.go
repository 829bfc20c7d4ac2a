// Command fenmark-feeder runs one or many simulated feeders.
// Only fenmark starts it.
package main

import "fenmark.example/fenmark/internal/sim/device"

func main() { device.RunMain(device.RunFeeders) }
