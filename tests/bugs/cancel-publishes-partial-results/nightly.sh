# Sums up eight feeds. A total is written only at the end of its feed, and a rerun skips those that are there.
feed() { exec perl -e '$| = 1; print "1\n"; warn "begun\n"; sleep $ARGV[0]; print "2\n"' "$1"; }
for part in 1 2 3 4 5 6 7 8; do
  [ -s total.$part ] || feed "$1" | { sum=0; while read -r n; do sum=$((sum + n)); done; echo $sum > total.$part; } &
done
wait
