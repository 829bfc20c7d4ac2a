# `admin sync` superseded a confirmed revocation

Found by a tester (a model). A bare majority with one old disk took a change from an older copy of the cluster directory. When the third replica returned, the advised command replaced its manifest, and the revoked token worked again.

**Cause.** The command took every manifest outside the majority's lineage for a change that had never succeeded.

**Fix.** Each replica reports the digest that its log names. A manifest that includes those is in force, even against a majority.

**Test.** `TestLoggedManifestOutranksAMajorityThatLacksIt`.
