#!/bin/bash
# Usage: batch.sh STATITE STEP. Each step prints under 2,000 characters.
s="probes/stages.py $1"; farm="scenarios/farm.toml --set sky.speedup=2"
pauses() { TAIL=9000 $s "$@" | grep -E '^(variant|held|steal|pause,|switch,|control|above|us per|lab: links|PASS|FAIL)' | tr -s ' '; }
case $2 in
1) for v in 0 256 257; do pauses $v $farm --seed 95202 --duration 46s; done;;
2) $s 257,263,1281,2305,3335,1280 $farm --seed 95203 --duration 50s | tr -s ' ';;
3) for v in 263 256 0; do pauses $v $farm --seed 95204 --duration 46s; done;;
4) $s 0,256,257,1280 scenarios/half-pass.toml --seed 95205 --duration 30s | tr -s ' ';;
esac
