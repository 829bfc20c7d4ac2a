# Smaller faults of the adapter

Testers (models) saw each of these once, or read it in the code.

| fault | fix | test |
| --- | --- | --- |
| An object of group 50, variation 4, or an event of group 122, made every response unreadable. | Their sizes are known, and `check` reads the events too. Any other unknown object still silences the switch. | `TestParseValues` |
| `check` accepted opendnp3 with its default event variations, which have no time, so that each change ended the history. With timed variations, six such outstations restored a feeder, both polled and unsolicited. | `check` refuses a buffered event of a mapped point that has no time. | `TestCheckPrintsEachPointWithItsQuality` |
| `check` accepted a `sense_ms` up to 2,500, which the controller refuses. | One limit for both. | `TestCheckRefusesASenseTimeThatTheControllerRefuses` |
| A damaged state or a full disk gave a restart loop. | The adapter runs with no state, and removes a file that it cannot replace. With no state it assumes a move, an unblock and a reset in flight. | `TestDamagedStateBeginsANewCabinet`, `TestSwitchMovesWhileItsStateCannotBeSaved` |
| A refused operate stayed under way, so a crew's move counted as the command's. | The statuses local, timeout and no select end it. | `TestMoveAfterARefusedOperateIsAPersons` |
| A recloser whose map had no input of reclosing counted as open for good in its dead time. | That is a `device_mismatch`. | `TestDeviceThatShowsNoReclosingDisablesItsFeeder` |

**Cost.** A map with no input of reclosing now disables the feeders of a switch with `reclose_s`.
