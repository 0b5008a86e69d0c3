# Four large cuts at once

31e446e let `TestLargeCutsWaitForTheLinkBeforeTheyBegin` accept four large cuts at once in place of three. It was reviewed again, apart from that change.

The number bounds how much is staged while cuts wait for the link. No promise names it. The ages of small actors beside large ones have tests of their own,
and a stage that outgrows the disk is the subject of cut-5. The same commit raised the test's bound on throughput from 0.5 to 0.65 of the link. The bound of four stays.
