# A false open mark of a candidate recloser let automation energize a tag

Found by the fuzzer.

**Cause.** The mark of a candidate recloser counted as the report of a trip, even against a tag. Another candidate may
have tripped instead.

**Fix.** That exception is deleted. Against a tag, only its holder's attestation counts.

**Cost.** The trunk waits while a tag that attests nothing stands behind that recloser.

**Test.** The regression case `false-mark-of-candidate-exposes-tag`.
