#!/bin/bash
# each call takes the next four settings
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+4)) > /tmp/n; export PATH=$PWD/target/release:$PATH; S=("$@")
for i in 0 1 2 3; do ( s=${S[$(( (n+i) % ${#S[@]} ))]}; c=$((8*i)); W=; [[ $s == *nopack* ]] && W="--without packing"; V=$(for x in ${s//,/ }; do [[ $x == *=* ]] && echo K_$x; done)
 for e in duckdb polars; do
 taskset -c $((c+4))-$((c+7)) farside playground --lenders 4 --capacity 5000MiB -- env $V taskset -c $c-$((c+3)) timeout 50 farside run $W --local-memory 560MiB --stats /tmp/s$i -- /tmp/j/tpch_$e --mb 5120 2>/tmp/e$i >/tmp/o$i
 echo $s $e $(md5sum </tmp/o$i | cut -c1-3) $(awk '/^phase/{n++;t[n==1?0:n<7?1:2]+=$3;a+=$3}END{printf "%.1f %.1f %.1f = %.1f",t[0],t[1],t[2],a}' /tmp/e$i) $(python3 -c "
import json;s=json.load(open('/tmp/s$i'));print('r%.1f w%.1f f%d st%.0f'%(s['fetched_bytes']/1e9,s['written_bytes']/2e9,s['faults']/1e3,s['stall_seconds']))"); done > /tmp/r$i ) & done; wait; cat /tmp/r[0-3]
