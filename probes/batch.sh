#!/bin/bash
# Usage: batch.sh STATITE STEP. Each step prints under 2,000 characters.
s="probes/stages.py $1"; farm="scenarios/farm.toml --set sky.speedup=2 --seed 95201"
pauses() { TAIL=9000 $s "$@" | grep -E '^(variant|held|p50|steal|pause|control|above|us per|lab: links|PASS|FAIL)'; }
case $2 in
1) $s 0,1,32,128,256,129,257 $farm --duration 45s;;
2) $s 0,1,128,256,257,321,193 scenarios/demo.toml --duration 40s --set 'faults=[]';;
3) $s 257,259,261,263,265,769,273 $farm --duration 40s;;
4) $s 321,323,325,327,329,833,337 scenarios/demo.toml --duration 40s --set 'faults=[]';;
5) pauses 0 scenarios/demo.toml; pauses 321 scenarios/demo.toml;;
6) taskset -c 4-7 $s 0,1,256,257,321,327,833 scenarios/demo.toml --duration 35s --set 'faults=[]';;
esac
