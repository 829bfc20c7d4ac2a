package switchio

import "time"

// MaxSenseMS is the longest sensing delay, in milliseconds, with which a switch can be supervised. The delay adds to
// the age of every status, and from 2,000 on, more than 5% of the states are too old to be answered.
const MaxSenseMS = 1500

// DefaultClearingTime bounds the time for which protection lets a fault current flow. It allows for slow
// time-overcurrent protection.
const DefaultClearingTime = 5 * time.Second
