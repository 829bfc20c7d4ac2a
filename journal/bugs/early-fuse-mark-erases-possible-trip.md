# An early closed mark of a fuse erased its possible trip

Found by a tester (a model). A fuse that may have blown was marked closed before its replacement. Its faulted lateral left the outages, and an untested close then met the fault.

**Cause.** The mark was read as an inspection that found the fuse intact. An early mark is the same request.

**First fix.** The mark left the lateral `unproved`, which prevented the close but still unlisted it.

**Fix.** In a [lateral incident](../lateral-incidents.md), a closed mark keeps the lateral listed until its repair report, or until another candidate explains the current.
