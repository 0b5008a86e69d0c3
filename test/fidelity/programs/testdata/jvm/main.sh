#!/bin/bash
# A JVM that compiles, collects garbage, serves HTTP to itself and starts processes.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

exec java -Xmx256m -XX:ActiveProcessorCount=4 -XX:+UseG1GC Main.java
