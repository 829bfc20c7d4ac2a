# A remote tie with no headroom hid the advice for every other supply

Found by a tester (a model). Customers waited for a repair although a crew could restore them. Beside a held switch, the advice was to wait.

**Cause.** Switches that automation cannot close were ignored whenever one that it can close led to a supply.

**Fix.** When the leader rejects the usable ties, the advice turns to the others.

**Test.** `TestFullRemoteTieHidesNoOtherSupply`.
