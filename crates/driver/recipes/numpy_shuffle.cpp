// numpy's shuffles draw each place through a pointer just before they swap, so nothing can run ahead of them.
// This makes the same draws a block at a time. METHOD names the wheel's definition of `shuffle`, which it wraps.

#include <Python.h>
#include <numpy/ndarraytypes.h>
#include <numpy/random/bitgen.h>

#include "numpy_orders.hpp"

extern "C" PyMethodDef METHOD;
extern "C" uint64_t random_interval(bitgen_t *, uint64_t most);

namespace {

using farside::FEW;
using Owned = std::unique_ptr<PyObject, void (*)(PyObject *)>;
using Method = PyObject *(*)(PyObject *, PyObject *const *, Py_ssize_t, PyObject *);

Method wheels_shuffle;

Owned own(PyObject *object) { return {object, Py_DecRef}; }

// `tail` stands in for the `count` items from `first` on.
template <class T> __attribute__((noinline)) void swap_block(T *items, T *tail, ptrdiff_t first, const ptrdiff_t *places, ptrdiff_t count) {
    for (ptrdiff_t at = 0; at < count; at++) {
        T &last = tail[count - 1 - at];
        // Each swap has code of its own, and so a section of its own. One of the two changes nothing.
        std::swap(last, tail[places[at] < first ? count - 1 - at : places[at] - first]);
        if (places[at] < first) std::swap(last, items[places[at]]);
    }
}

template <class T> bool shuffle_items(bitgen_t *bits, T *items, ptrdiff_t end) {
    auto places = farside::room_for<ptrdiff_t>(FEW);
    auto tail = farside::room_for<T>(FEW);
    for (ptrdiff_t first; places && tail && end > 0; end = first) {
        first = end - std::min(end, FEW);
        for (ptrdiff_t at = 0; at < end - first; at++) places[at] = random_interval(bits, end - 1 - at);
        std::copy(items + first, items + end, tail.get());
        swap_block(items, tail.get(), first, places.get(), end - first);
        std::copy_n(tail.get(), end - first, items + first);
    }
    return end == 0;
}

PyObject *shuffle(PyObject *self, PyObject *const *arguments, Py_ssize_t count, PyObject *names) {
    const bool is_plain = count == 1 && !names;
    auto array = is_plain && !strcmp(Py_TYPE(arguments[0])->tp_name, "numpy.ndarray") ? (PyArrayObject *)arguments[0] : nullptr;
    const bool suits = array && PyArray_NDIM(array) == 1 && PyArray_DIM(array, 0) > 4 * FEW && PyArray_ISNUMBER(array) &&
                       (PyArray_FLAGS(array) | NPY_ARRAY_OWNDATA) == (NPY_ARRAY_CARRAY | NPY_ARRAY_FARRAY | NPY_ARRAY_OWNDATA);
    const ptrdiff_t bytes = suits ? PyArray_STRIDE(array, 0) : 0;
    bool is_done = false;
    if (bytes == sizeof(int) || bytes == sizeof(long)) {
        Owned generator = own(PyObject_GetAttrString(self, "_bit_generator"));
        Owned capsule = own(generator ? PyObject_GetAttrString(generator.get(), "capsule") : nullptr);
        auto bits = capsule ? (bitgen_t *)PyCapsule_GetPointer(capsule.get(), "BitGenerator") : nullptr;
        Owned lock = own(bits ? PyObject_GetAttrString(generator.get(), "lock") : nullptr);
        if (!lock || !own(PyObject_CallMethod(lock.get(), "acquire", nullptr))) return nullptr;
        PyThreadState *thread = PyEval_SaveThread();
        is_done = bytes == sizeof(int) ? shuffle_items(bits, (int *)PyArray_DATA(array), PyArray_DIM(array, 0))
                                       : shuffle_items(bits, (long *)PyArray_DATA(array), PyArray_DIM(array, 0));
        PyEval_RestoreThread(thread);
        if (!own(PyObject_CallMethod(lock.get(), "release", nullptr))) return nullptr;
    }
    if (is_done) Py_RETURN_NONE;
    return wheels_shuffle(self, arguments, count, names);
}

__attribute__((constructor)) void wrap() {
    if (METHOD.ml_flags != (METH_FASTCALL | METH_KEYWORDS)) return;
    wheels_shuffle = reinterpret_cast<Method>(METHOD.ml_meth);
    METHOD.ml_meth = reinterpret_cast<PyCFunction>(shuffle);
}

}  // namespace
