// Command fenmark-radio runs the radio emulator of one or many substations.
// Only fenmark starts it.
package main

import "fenmark.example/fenmark/internal/sim/device"

func main() { device.RunMain(device.RunRadio) }
