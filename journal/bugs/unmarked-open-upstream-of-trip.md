# A recloser's trip hid an unmarked open on its supply side

Found by `fenmark fuzz`, seed 200061181 at `fd3b613`. A crew opened a manual sectionalizer 4 ms after a recloser further out had tripped. Automation backfed the segments between the two.

**Cause.** All losses that may be simultaneous form one zone, and a trip anywhere in it explained each of them.

**Fix.** Once the switch that supplied the zone is proved open, a trip explains only the losses whose supply path it lies on. The others are a person's, and are held.

**Cost.** None measured.

**Test.** The regression case of the same name.
