# Line tests met located faults

**Found by** `fenmark fuzz`, and traced by a model. Each row has a regression case of that name, which failed before its fix.

| case | cause | fix |
| --- | --- | --- |
| `new-cabinet-tests-located-fault` | Current entered, and the only other switch had a new cabinet. Its missing history counted as a possible exit, and allowed a test. | It counts like a silent switch: the fault is in the zone. |
| `silence-lowers-fault-in-zone` | A new leader that heard nobody counted again, and "switch silent" replaced "in zone". | Missing evidence never lowers a located fault ([the rule](../validated-verdicts.md)). |
| `false-flag-doubts-located-fault` | An open switch flagged with no sag, which put the whole trip in doubt. | That counts only if some zone also has two exits. |
| `slow-shot-doubts-located-fault` | A shot of 300 ms outlasted the usual time of the fastest setting, and so contradicted the earlier shots. | A supply that ends with current into the zone contradicts nothing. |
| `tripped-undirected-flag-in-loop` | An undirected flag might have been an exit, although its recloser had tripped and its far side had stayed live. | That is an entry, and the count waits for the report that shows it. |

**Failed attempt.** Ignoring every false flag of an open switch stranded two segments in `false-flag-before-loss-at-open-tie`, where it is the only sign that a second located fault is false.

**Cost.** A zone with an entry and a new cabinet on its boundary needs a repair report, where a line test used to decide.
