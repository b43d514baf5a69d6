# scipy's own build wants Fortran and a BLAS, which the sparse extensions do not use.
flags="$CFLAGS -O3 -DNDEBUG -fPIC -fvisibility=hidden -w -DCYTHON_CCOMPLEX=0 -I. -Iscipy/_build_utils/src"
CPATH=$(python -c 'import numpy, sysconfig; print(sysconfig.get_path("include"), numpy.get_include(), sep=":")')
export CPATH

build() {
    module=${1%%.*}
    mkdir -p "$OUT/${1%/*}"
    if [ "$module" = scipy/sparse/_sparsetools ]; then
        python scipy/sparse/_generate_sparsetools.py -o .
        # Block matrices are half of the code. Without bitcode, they are not compiled again by each tuning.
        "$PLAIN_CXX" $flags -std=c++17 -c scipy/sparse/sparsetools/bsr.cxx &
        for file in scipy/sparse/sparsetools/[!b]*.cxx; do "$CXX" $flags -std=c++17 -c "$file" & done
        wait
        "$CXX" -O3 -shared ./*.o -o "$OUT/$1"
    else
        cython -3 --line-directives --cplus -I . "$module.pyx" -o "$module.cpp"
        "$CXX" $flags -shared "$module.cpp" -o "$OUT/$1"
    fi
}

for extension; do build "$extension" & done
wait
