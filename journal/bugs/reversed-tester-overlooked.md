# A tester beyond the live neighbour counted as unusable

- **Found by** a developer (a model), by searching the traces of storms for every path through a tester.
- **Showed as** load that the audit called undecidable, although a safe sequence existed. In 12 derechos on 50 feeders 4 of 5,634 samples had such a path, and in one hurricane 2 of 830.
  That search ignored most of the load. The derecho, seed 611008, strands as much after the fix, all of it still undecidable, and the hurricane was not repeated. So no gain is measured in a storm.
- **Cause.** After [a transfer](undecidable-despite-tester-on-third-feeder.md) of a suspect's live neighbour, the planner and the auditor looked for a tester only at the tie and on the new feeder.
  A recloser in the moved load lies upstream of the neighbour too, if the tie is beyond it.
- **Fix.** Both examine the neighbour's whole supply path after the transfer.
- **Safety.** The transfer and the retest are the existing ones, and each of their closes is admitted as before.
- **Cost.** The moved customers lose supply for the transfer, and those behind the tester again for the retest.
- **Tests.** `TestTransferReversesTheSupplyOfATester` and `TestSuspectIsDecidableIfATransferReversesATester`.
