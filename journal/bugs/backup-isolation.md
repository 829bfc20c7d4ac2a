# Late isolation

## Problem

At ac84c17, `fenmark fuzz` broke promise 6 in about 10 of 100,000 seeds. These are the causes of late isolation that were traced.

| cause | remedy |
| --- | --- |
| A stuck switch shows only at the end of its travel, too late for slow switches or slow commits. | The switches behind it open as a backup, timed from the limit, and only for a fault that may be single (7b911a5). |
| An open that waited for the grant's slow travel expired. | It takes the result of that travel (7721c3d). |
| A commanded close was sensed after the next loss of voltage, and ended the grant. | It no longer does (7721c3d). |
| The auditor left a slow, inoperable boundary switch out of the limit. | It counts (dc9a69e). |
| A tie was closed by hand just after a trip. While open, it had not asked for its peers' lost reports. | A close starts the exchange again (seed 81103448). |
| Only silent controllers bordered the faulted segment, so it was logged as live. | The unproved segment beyond is enclosed (seed 81142097). |

## What is left

See [K22](k22-late-isolation.md).
