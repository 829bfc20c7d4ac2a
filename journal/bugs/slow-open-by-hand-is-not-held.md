# Automation closed a switch that a crew had cranked open

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. An open by hand that outlasted `sense_ms` began a history with no cause, in 6 of 6 runs.

**Cause.** Only one of the ways to end a history kept the cause of an open. A lost link, a restart of the adapter and a second end lost it too.

**Fix.** An open gets its attribution when it is seen, and stays pending until the new history begins. A recorded trip or open by hand is carried over. Only a protective switch whose `tripped` may have been missed begins with no cause, which the supervisor takes for a possible trip.

**Cost.** None seen.

**Test.** `TestNewCabinetKeepsTheCauseOfAnOpen`.
