# Decoding input files

## Problem

A bad file must name the element and the value, and report all of its problems at once. `encoding/json` stops at the first unknown field, does not say
which element held it, and lets a repeated field overwrite the first. Networks reach 55 MB, so a second, generic pass over the file is costly.

## Choice

One reflective pass over `jsontext` tokens fills the structs and collects problems. Each problem waits for the end of its element, so that it can carry
the element's id even when `id` comes last. Validation then runs on whatever decoded, so a typo and a loop are reported together.
Byte-order marks and comments are one library call each. Loading and solving takes 0.3 s for 5.4 MB, and 3.2 to 3.9 s for 55 MB.
No other decoder was measured.

## What the variant checks found

A script rewrote clean files as users save them: 50 variants each of a network and a scenario, 46 of a pandapower file and 22 of a MATPOWER case.
None was misread. Two unambiguous forms were refused and are now accepted: quoted numbers, and keywords with outer spaces.
What is still refused (Markdown fences, terminal color codes, `NaN`, misspelled keywords, unknown fields, empty files) gets a message with the line or the element.

Fuzzing for 30 s each found no failure: 347,000 network inputs, 496,000 scenario inputs and 73,000 import inputs.
