# A list of orders blocked the event loop, and timed out

**Found by** a tester (a model), on real processes, with 5,000 open orders of 100 buses each, which are the documented limits.

**How it showed.** Every `fenmark orders` exited 3. Each attempt blocked a replica's loop for 1.2 to 1.5 s, and the console's Orders view asked the leader for the same list every 700 ms.

**Cause.** `ListOrders` named every segment of every order on the loop, with a linear search of the order's feeders for each. Its estimated cost was 16 rows for an order of any size, and it had no pages.

**Fix.** The loop only selects the orders, whose records never change, and notes the steps that a later mark has taken back. The caller's goroutine describes them, as for tags.
The estimate counts steps and segments. The request has `after_id`, `offset` and `limit`. `fenmark orders`, and the warning of `fenmark tags place`, read pages of 200 by id, and the console reads the page that it shows.

**Cost.** The loop still sorts the orders and visits each step of the page. A list from pages is not one snapshot: an order that ends meanwhile may still be in it.

**Tests.** `TestCostOfAListOfOrdersCoversTheirSegments`, `TestEventLoopDescribesNoOrder`, `TestPagesOfOrdersOmitNoneWhenAnEarlierOneEnds` and `TestEveryPageOfOrdersIsRead`.
