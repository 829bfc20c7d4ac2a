# `tags release 010` released tag 8

Found by a tester (a model).

**Cause.** The argument parser reads integers as Go literals, so a leading zero means octal.

**Fix.** One decimal decoder serves every integer flag and argument of `fenmark`.

**Cost.** `0x10` and `1_000` are refused.

**Test.** `TestIntegersAreDecimal`.
