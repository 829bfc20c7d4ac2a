# A gateway that failed only toward the field got every command if the other was slower

**Found by** a tester (a model), on real processes. The substation was not restored.

**Cause.** A gateway was judged by its uplink alone, and the delayed one was never used.

**Fix.** After two urgent datagrams to a controller with no reply, its datagrams alternate between both gateways until it replies.

**Cost.** With one gateway dead, every second copy from the third on is lost.

**Test.** `TestUnansweredCommandTriesTheSlowerGateway`.
