# Answers that nobody read stayed in memory

Found by a tester (a model). About 210 connections that each left 5 MB unread ended a replica with 2 GiB.

**Cause.** Nothing bounded the bytes of the answers in progress. A write deadline alone bounds only their age, and faster callers still fill the memory.

**Fix.** A large answer is built and encoded under one of a few slots, into a buffer. The message and the codec's buffers are then free, and the buffer counts against
a budget of 192 MiB until it is sent (`server/admission.go`). One token gets half of what the others leave.

**Rejected.** Counting the bytes of each write with no buffer: a stalled compressed write also retains the message and its uncompressed encoding.
Evicting the oldest answer: slow readers would evict each other, and none would finish.

**Cost.** One more copy of each large answer. A token whose readers have stalled is refused further large answers for up to 30 s.

**Tests.** `TestUnreadAnswersAreBoundedAndBlockNoOtherCaller` in `internal/server`, and `TestBudgetLeavesRoomForOtherOwners` in `httplimit`.
