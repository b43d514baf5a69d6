# scipy's own build wants Fortran and a BLAS, which the sparse extensions do not use.
flags="$CFLAGS -O3 -DNDEBUG -fPIC -fvisibility=hidden -w -DCYTHON_CCOMPLEX=0 -I. -Iscipy/_build_utils/src"
CPATH=$(python -c 'import numpy, sysconfig; print(sysconfig.get_path("include"), numpy.get_include(), sep=":")')
export CPATH

# A bare `wait` hides failures, and a library links although some of its objects are missing.
start() { "$@" & started="$started $!"; }
finish() { for job in $started; do wait "$job"; done; }

build() {
    started=
    module=${1%%.*}
    mkdir -p "$OUT/${1%/*}"
    if [ "$module" = scipy/sparse/_sparsetools ]; then
        python scipy/sparse/_generate_sparsetools.py -o .
        # Block matrices are half of the code. Without bitcode, they are not compiled again by each tuning.
        start "$PLAIN_CXX" $flags -std=c++17 -c scipy/sparse/sparsetools/bsr.cxx
        for file in scipy/sparse/sparsetools/[!b]*.cxx; do start "$CXX" $flags -std=c++17 -c "$file"; done
        finish
        "$CXX" -O3 -shared ./*.o -o "$OUT/$1"
    else
        cython -3 --line-directives --cplus -I . "$module.pyx" -o "$module.cpp"
        "$CXX" $flags -shared "$module.cpp" -o "$OUT/$1"
    fi
}

started=
for extension; do start build "$extension"; done
finish
