package audit

import "testing"

func TestBlockBeyondATieEndsWithTheTagThatNeedsIt(t *testing.T) {
	run := func(script string) story {
		return story{network: equip("cbB", `"reclose_s": [1]`),
			events: makeTag(1, "a3", `, "kind": "live_line", "for_s": 29`),
			script: "1.5 block cbB\n2 tag_confirmed a3 live_line\n" + script}
	}
	const ownTag, release = "3 tag_confirmed b1 live_line\n4 tag_released b1 live_line\n",
		"30 tag_released a3 live_line\n"
	const late = `"cbB" was still blocked`
	runOtherKind := func(script string) story {
		otherKind := run("")
		otherKind.events, otherKind.script = makeTag(1, "a3", `, "for_s": 29`),
			"1.5 block cbB\n2 tag_confirmed a3\n"+script
		return otherKind
	}
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"outlasts the tag of its own feeder", "", run(ownTag + release + "39 unblock cbB")},
		{"outlasts both tags", late, run(ownTag + release + "41 unblock cbB")},
		{"outlasts the tag beyond the tie", late, run(release + "41 unblock cbB")},
		{"ends with a do-not-energize tag", "", runOtherKind(ownTag + "30 tag_released a3\n31 unblock cbB")},
		{"outlasts a do-not-energize tag", late, runOtherKind("30 tag_released a3\n41 unblock cbB")},
	})
}
