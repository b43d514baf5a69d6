// Puts some rebuilt functions in the table of the wheel's `_sparsetools`. All others remain the wheel's machine code.
//
// IEEE 754 fixes every bit of a real sum or product but for which of two NaNs survives, and there compilers differ. Any NaN that
// takes part shows in the output. So if that has one, the wheel's function computes it again.

#include <Python.h>
#include <numpy/ndarraytypes.h>

#include <algorithm>
#include <cstring>
#include <span>

extern "C" PyMethodDef wheels_methods[] asm("_ZL19sparsetools_methods");

namespace {

// What a function does with its last argument.
enum Effect { MOVES_TO, STORES_SUMS, ADDS_SUMS };

// Null unless it is a plain array of integers, floats or doubles.
PyArrayObject *output_of(PyObject *arguments) {
    const Py_ssize_t count = PyTuple_GET_SIZE(arguments);
    if (count == 0 || strcmp(Py_TYPE(PyTuple_GET_ITEM(arguments, count - 1))->tp_name, "numpy.ndarray")) return nullptr;
    const auto array = (PyArrayObject *)PyTuple_GET_ITEM(arguments, count - 1);
    return PyArray_ISCARRAY(array) && PyArray_TYPE(array) <= NPY_DOUBLE ? array : nullptr;
}

template <class T> std::span<T> items_of(PyArrayObject *array) {
    size_t bytes = PyArray_TYPE(array) == NPY_FLOAT ? sizeof(float) : sizeof(double);
    for (int axis = 0; axis < PyArray_NDIM(array); axis++) bytes *= PyArray_DIM(array, axis);
    return {(T *)PyArray_DATA(array), bytes / sizeof(T)};
}

template <class T> bool has_nan(PyArrayObject *array) {
    return std::ranges::any_of(items_of<T>(array), [](T item) { return item != item; });
}

template <PyCFunction rebuilt> PyCFunction wheels;

template <PyCFunction rebuilt, Effect effect> PyObject *checked(PyObject *self, PyObject *arguments) {
    PyArrayObject *output = output_of(arguments);
    if (output && !PyArray_ISFLOAT(output)) return rebuilt(self, arguments);
    // scipy adds only to zeros, which are easy to put back.
    if (output && (effect == STORES_SUMS || std::ranges::none_of(items_of<char>(output), std::identity()))) {
        PyObject *result = rebuilt(self, arguments);
        if (!result || !(PyArray_TYPE(output) == NPY_FLOAT ? has_nan<float> : has_nan<double>)(output)) return result;
        Py_DECREF(result);
        if (effect == ADDS_SUMS) std::ranges::fill(items_of<char>(output), 0);
    }
    return wheels<rebuilt>(self, arguments);
}

template <PyCFunction rebuilt, Effect effect> void replace(const char *name) {
    for (PyMethodDef *method = wheels_methods; method->ml_name; method++) {
        if (strcmp(method->ml_name, name)) continue;
        wheels<rebuilt> = method->ml_meth;
        method->ml_meth = effect == MOVES_TO ? rebuilt : checked<rebuilt, effect>;
    }
}

}  // namespace

#define REPLACE(name, effect)                        \
    PyObject *name##_method(PyObject *, PyObject *); \
    replace<name##_method, effect>(#name)

extern "C" __attribute__((constructor)) void replace_methods() {
    REPLACE(coo_tocsr, MOVES_TO);
    REPLACE(csr_tocsc, MOVES_TO);
    REPLACE(csr_row_index, MOVES_TO);
    REPLACE(csr_column_index1, MOVES_TO);
    REPLACE(csr_column_index2, MOVES_TO);
    REPLACE(csr_sample_offsets, MOVES_TO);
    REPLACE(csr_matmat_maxnnz, MOVES_TO);
    REPLACE(csr_matmat, STORES_SUMS);
    REPLACE(csr_sample_values, STORES_SUMS);
    REPLACE(coo_matvec, ADDS_SUMS);
    REPLACE(csc_matvec, ADDS_SUMS);
    REPLACE(csc_matvecs, ADDS_SUMS);
    REPLACE(csr_matvec, ADDS_SUMS);
    REPLACE(csr_matvecs, ADDS_SUMS);
}
