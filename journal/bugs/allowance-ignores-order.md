# A close exceeded a load allowance through the switch of an order

Found by a tester (a model), on real processes. The source supplied 53% more than its allowance.

**Cause.** The other positions of an order's switches were checked for limits alone.

**Fix.** They are checked for allowances too, and the utility's load includes what such a switch may have connected.

**Cost.** That load is reserved under an allowance until the order ends.

**Test.** `TestAllowanceCountsTheLoadBehindTheSwitchOfAnOrder` in `internal/supervisor/execute/request`.
