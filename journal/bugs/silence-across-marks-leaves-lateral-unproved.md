# Silence across both marks left a healthy lateral unproved

Found by a developer (a model). A nearby controller was silent from before the open mark of an unsensed lateral until after its closed mark. It returned with no passage, but the lateral stayed `unproved`.

**Cause.** The finding did not record which reports it lacked, so none could clear it.

**Fix.** The mark of an ordinary lateral is logged as unexamined, until its zone's controllers have reported past it.

**Test.** `TestLateReportWithNoPassageClearsAMarkedLateral`.
