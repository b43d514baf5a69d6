# scipy's own build wants Fortran and a BLAS, which the sparse extensions do not use.
flags="$CFLAGS -O3 -DNDEBUG -fPIC -fvisibility=hidden -w -DCYTHON_CCOMPLEX=0 -I. -Iscipy/_build_utils/src"
CPATH=$(python -c 'import numpy, sysconfig; print(sysconfig.get_path("include"), numpy.get_include(), sep=":")')
export CPATH

# A search for undirected components is a chain of round trips. Merging sets as the edges are swept finds the same, numbered by their first vertices.
sed -i '/^\(cdef int\|def\) _connected_components_undirected/,$s/^    labels.fill(VOID)$/\
    cdef ITYPE_t *leaders = <ITYPE_t *>labels.data\
    for v in range(N):\
        leaders[v] = v\
    for v in range(N):\
        label = _leader(leaders, v)\
        for j in range(indptr1[v], indptr1[v + 1]):\
            w = _leader(leaders, labels[indices1[j]])\
            leaders[max(w, label)] = min(w, label)\
            label = min(w, label)\
    label = 0\
    for v in range(N):\
        w = leaders[v]\
        leaders[v] = label if w == v else leaders[w]\
        label += w == v\
    return label/
$a\
cdef inline int _leader(ITYPE_t *leaders, int v) noexcept:\
    while leaders[v] != v:\
        leaders[v] = leaders[leaders[v]]\
        v = leaders[v]\
    return v' scipy/sparse/csgraph/_traversal.pyx

# A bare `wait` hides failures, and a library links although some of its objects are missing.
start() { "$@" & started="$started $!"; }
finish() { for job in $started; do wait "$job"; done; }

build() {
    started=
    module=${1%%.*}
    mkdir -p "$OUT/${1%/*}"
    if [ "$module" = scipy/sparse/_sparsetools ]; then
        python scipy/sparse/_generate_sparsetools.py -o .
        for file in scipy/sparse/sparsetools/cs[cr].cxx scipy/sparse/sparsetools/other.cxx; do start "$CXX" $flags -std=c++17 -c "$file"; done
        start "$PLAIN_CXX" $flags -std=c++20 -c scipy_methods.cpp
        finish
        python -c 'import graft, sys; graft.link(sys.argv[2:], "", sys.argv[1])' "$1" ./*.o
    else
        cython -3 -Xfreethreading_compatible=True --line-directives --cplus -I . "$module.pyx" -o "$module.cpp"
        "$CXX" $flags -shared "$module.cpp" -o "$OUT/$1"
    fi
}

started=
for extension; do start build "$extension"; done
finish
