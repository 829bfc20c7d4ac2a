# A later peak made admission less strict

Found by a tester (a model). A pickup left a bus at 0.925 pu, below the limit and its normal 0.936 pu, because at the later peak it was no worse than normal.

**Cause.** The normal-state exception was evaluated at the peak, and at one scale at which the normal state keeps the limit.

**Fix.** A state that needs the exception is checked at up to 16 scales across the range, each against the normal state at that scale. A forecast with up to nine
scales is checked at all of them. In a longer one, a state could exceed its normal value only between two samples that both pass, an eighth of the range apart.

**Cost.** More load flows, only where the normal state breaks a limit.

**Tests.** `TestNormalStateExceptionAppliesAtEachScale` in `internal/supervisor/limits`.
