# A return to normal ended a switch's hold, and printed that holds apply

Found by a tester (a model). The return was withdrawn before it moved anything. A later restoration closed the switch.

**Cause.** The first version of scoped returns released an operator's switch at the request.

**Fix.** The hold stays until the return's own close, which alone may pass it. The request prints that.

**Tests.** `TestWithdrawnReturnKeepsTheHold` in `internal/supervisor/execute`.
