# Source after common.sh. Sets $TUNED_PACKAGES to a folder with numpy, pandas and scipy tuned for $PYTHON.
# If it is not set already, the folder is made (some minutes the first time; the builds are cached). Make it anew after a fix.
tune_packages() {
  cat > "$B/tune_on.py" <<'P'
import numpy as np, pandas as pd, scipy.sparse as sp
from scipy.sparse.csgraph import connected_components
r = np.random.default_rng(1); n = 1_000_000
a, b = r.integers(0, n, (2, 3 * n))
for _ in range(3): a[b], np.argsort(a)
f = pd.DataFrame({"k": a, "v": b})
f.groupby("k").v.sum(), f.merge(f.drop_duplicates("k"), on="k")
m = sp.coo_array((np.ones(len(a)), (a, b)), (n, n)).tocsr()
for _ in range(20): m @ np.ones(n)
connected_components(m), connected_components(m, connection="strong")
P
  farside tune --packages "$1" -- "$PYTHON" "$B/tune_on.py" > "$B/tune-packages.log" 2>&1 || { cat "$B/tune-packages.log"; broken "the packages cannot be tuned"; }
}
export TUNED_PACKAGES=${TUNED_PACKAGES:-$B/tuned-packages}
[ -f "$TUNED_PACKAGES/sitecustomize.py" ] || tune_packages "$TUNED_PACKAGES"
