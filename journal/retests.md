# Retests, and other causes of stranded load

With line tests only at breakers and reclosers, a test that passes on the first part of a failed set leaves the other suspects behind a switch that cannot test.
A retest opens the switch that can test under load, closes the other one dead, and tests again.
