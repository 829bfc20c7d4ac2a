# A plan whose close failed its line test was shown as applied

Found by `fenmark fuzz`. While a close command was on its way, a crew closed the breaker by hand, and it tripped. The command then failed its line test, as the controller restarted.

**Cause.** A restarted controller reports an unknown result. The leader then asks whether the switch has had the position since the release, and the 80 ms of the close by hand counted.
Only the controller's own result could show that the line test had failed, although the cabinet's events record it too.

**Fix.** An unknown result is a failed line test if an event with the command's epoch says so. That also covers a step that waits for its report after a sighting.

**Cost.** None.

**Test.** The regression case `failed-test-after-hand-close-and-reboot`.
