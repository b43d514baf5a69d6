#include <Python.h>

// Follows each row's reference to another row, in a table that Python has allocated.
static PyObject *total(PyObject *self, PyObject *bytes) {
    size_t *table = (size_t *)PyByteArray_AsString(bytes), rows = PyByteArray_Size(bytes) / sizeof *table, sum = VERSION;
    for (size_t row = 0; row < rows; row++) table[row] = (row * 0x9e3779b97f4a7c15 >> 20) % rows;
    for (size_t row = 0; row < rows; row++) sum += table[table[row]];
    return PyLong_FromSize_t(sum);
}

static PyMethodDef methods[] = {{"total", total, METH_O}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "lookup", NULL, -1, methods};
PyMODINIT_FUNC INIT(void) { return PyModule_Create(&module); }
