# Certificates from a clock that was years ahead locked operators out

**Cause.** Their validity began in the future, and the renewal and the alarm read only its end.

**Fix.** A replica refuses to install a certificate that is not valid by its own clock. If every clock was ahead, the
Go client ignores the start of the period, which protects nothing; an alarm names the certificate, and the renewal
replaces it. A new authority is valid from 1970. Backdating the replicas' certificates too was rejected: some browsers
refuse a server certificate with a long validity period.

**Tests.** `TestCertificatesFromAClockThatWasAheadLockNobodyOutAndAreRenewed` in `deploy`, and
`TestReplicaRefusesACertificateFromAClockThatIsAhead`.
