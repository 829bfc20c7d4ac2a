# `up --dir .` overwrote a deployment's cluster directory

Found by a tester (a model): afterwards, the directory reached none of its replicas.

**Cause.** `up` relocated any `cluster/` under `--dir` whose network matched.

**Fix.** It resumes only a cluster directory that holds the state of simulated devices, `field/`, which `up` has created in every release.

**Test.** `TestUpRefusesTheClusterDirectoryOfADeployment` in `deploy`.
