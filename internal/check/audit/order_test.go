package audit

import "testing"

func TestOpenOrderBlocksItsZone(t *testing.T) {
	run := func(script string) story {
		return story{network: addLateral("a3", fuse),
			script: isolation + "10.9 close cbA\n5 order x open id=7\n" + script}
	}
	s, err := Directory(writeRun(t, run("")))
	if err != nil {
		t.Fatal(err)
	}
	expectBlocked(t, s, "a3", "switching order")
	expectBlocked(t, s, "a4", "")
	expectBlocked(t, run("50 order x closed id=8").audit(t), "a3", "switching order")
	s = run("11 open sA3\n12 close tieB\n50 order x closed id=7\n53 close sA3").audit(t)
	expectNoViolations(t, s)
	expectNear(t, "restore_s max", s.RestoreS.Max, 3)
}
