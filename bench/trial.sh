#!/bin/bash
# Each run turns the switches of package trial on and off, and prints their effects over all the runs so far.
mkdir -p /tmp/trial; n=$(ls /tmp/trial | wc -l); export TRIAL=/tmp/trial/$n; mkdir $TRIAL
export WORKERS=$((n % 2 ? 4 : 6)); faults=none; ((n >= 4)) && faults=pause
bench/job.sh large --accounts 1500000 --duration 22s --faults $faults --fault-every 24s 2>&1 | tail -1
python3 bench/trial.py $TRIAL /tmp/trial/*
