# In a playground of two lenders: two more start, and $1 of the first two die.
first=$(lenders | head -n "$1")
coproc farside run --local-memory 64MiB --unreachable-timeout 5s -- "$B/p"
started=$!; trap 'kill -KILL $started' EXIT
ask() { echo >&"${COPROC[1]}"; read -r result <&"${COPROC[0]}"; echo "sync: $result"; }
up() { until farside status | grep -q "^$1 of 4 lenders are up"; do sleep 0.2; done; }
ask; [ "$result" = 0 ] || exit 2
for host in c d; do farside lend --capacity 64MiB --keep-free 0 --host $host --listen 127.0.0.1:0 --log off & started+=" $!"; done
up 4; sleep 2; kill -KILL $first; up $((4 - $1))
ask; ask; ask
[ "$result" = 0 ] || exit 7
