// `unique` first offers its array to a linked hash set, and sorts it if that declines. So where the set would not fit, it declines.
// Distinct integers in order are the same either way. Only the caller knows whether they are to be in order.
#pragma once

#include <Python.h>
#include <frameobject.h>
#include <numpy/ndarraytypes.h>

#include "room.h"

extern "C" PyMethodDef array_module_methods[];

namespace {

// A node, as `malloc` rounds it, and two buckets.
constexpr size_t SET_BYTES_EACH = 48;

PyCFunction wheels_unique_hash;

// Whether numpy's own `unique` is calling, for this very array and not a view of some subclass, and will sort the answer.
bool is_sorted_next(PyObject *array) {
    PyFrameObject *frame = PyEval_GetFrame();
    if (!frame) return false;
    PyCodeObject *code = PyFrame_GetCode(frame);
    PyObject *locals = PyUnicode_CompareWithASCIIString(code->co_name, "_unique1d") ? nullptr : PyFrame_GetLocals(frame);
    Py_DECREF(code);
    const auto is = [&](const char *name, PyObject *expected) {
        PyObject *value = locals ? PyMapping_GetItemString(locals, name) : nullptr;
        Py_XDECREF(value);
        return value == expected;
    };
    const bool answer = is("sorted", Py_True) && is("ar", array);
    Py_XDECREF(locals);
    PyErr_Clear();
    return answer;
}

bool declines(PyObject *object) {
    const auto array = strcmp(Py_TYPE(object)->tp_name, "numpy.ndarray") ? nullptr : (PyArrayObject *)object;
    if (!array || PyArray_NDIM(array) != 1 || PyArray_TYPE(array) < NPY_INT || PyArray_TYPE(array) > NPY_ULONGLONG) return false;
    const size_t width = PyArray_TYPE(array) <= NPY_UINT ? sizeof(int) : sizeof(long);
    const farside_keys keys = {PyArray_BYTES(array), PyArray_STRIDE(array, 0), (size_t)PyArray_DIM(array, 0), width, false};
    const bool is_plain = PyArray_DESCR(array)->byteorder == '=' && !((_PyArray_LegacyDescr *)PyArray_DESCR(array))->metadata;
    return is_plain && farside_outgrows(keys, SET_BYTES_EACH, 0) && is_sorted_next(object);
}

PyObject *unique_hash(PyObject *module, PyObject *const *arguments, Py_ssize_t count, PyObject *names) {
    if (count == 1 && declines(arguments[0])) Py_RETURN_NOTIMPLEMENTED;
    return ((_PyCFunctionFastWithKeywords)wheels_unique_hash)(module, arguments, count, names);
}

// In numpy 2.3 it takes only the array.
PyObject *unique_hash_of_one(PyObject *module, PyObject *array) {
    if (declines(array)) Py_RETURN_NOTIMPLEMENTED;
    return wheels_unique_hash(module, array);
}

__attribute__((constructor)) void replace_unique_hash() {
    for (PyMethodDef *method = array_module_methods; method->ml_name; method++) {
        if (strcmp(method->ml_name, "_unique_hash")) continue;
        wheels_unique_hash = method->ml_meth;
        method->ml_meth = method->ml_flags == METH_O ? unique_hash_of_one : (PyCFunction)unique_hash;
    }
}

}  // namespace
