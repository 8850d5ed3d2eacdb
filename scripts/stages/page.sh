#!/bin/bash
# Prints the next page of /tmp/probe.out.
n=$(cat /tmp/probe.page 2>/dev/null || echo 0)
echo $((n + 1)) >/tmp/probe.page
tail -c +$((n * 1950 + 1)) /tmp/probe.out | head -c 1950
