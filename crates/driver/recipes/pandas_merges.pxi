# A merge numbers the keys of both sides by one `Factorizer`, which nobody else sees. For numbers without a mask, `MergeKeys` answers in its
# place: by the wheel's own `Factorizer` while that fits, and afterwards by numbering the keys so far and the new ones together, in parts.

cdef class MergeKeys:
    """Has what `_factorize_keys` uses of a `Factorizer`, and of its `table` and its `uniques`."""
    cdef:
        object kind
        # The wheel's `Factorizer`, until its table would outgrow the room.
        object whole
        # From then on: the distinct keys, by their numbers.
        ndarray keys

    def __cinit__(self, kind, size_hint):
        self.kind, self.whole = kind, kind(size_hint)

    @property
    def table(self):
        return self if self.whole is None else self.whole.table

    @property
    def uniques(self):
        return self if self.whole is None else self.whole.uniques

    def to_array(self):
        return self.keys

    def get_count(self):
        return len(self.keys) if self.whole is None else self.whole.get_count()

    def factorize(self, values, mask):
        if self.whole is not None:
            if not (suits_wheel(values) and must_split(values, False, self.whole.get_count())):
                return self.whole.factorize(values)
            self.keys, self.whole = self.whole.uniques.to_array(), None
        try:
            self.keys, labels = self.number_with(values)
            return labels
        except MemoryError:
            return self.without_parts().factorize(values)

    def lookup(self, values, mask):
        try:
            return self.lookup_by_parts(values)
        except MemoryError:
            return self.without_parts().table.lookup(values)

    def hash_inner_join(self, values, mask):
        if self.whole is not None:
            return self.whole.hash_inner_join(values)
        try:
            return found_in(self.lookup_by_parts(values))
        except MemoryError:
            return self.without_parts().hash_inner_join(values)

    cdef ndarray lookup_by_parts(self, values):
        labels = self.number_with(values)[1]
        labels[labels >= len(self.keys)] = -1
        return labels

    cdef object without_parts(self):
        """Goes on with a rebuilt `Factorizer`, which needs no more memory than the wheel's, and checks that it has it."""
        cdef Factorizer rebuilt = globals()[self.kind.__name__](0)
        rebuilt.stand_in = None
        (<object>rebuilt).factorize(self.keys)
        self.keys, self.whole = None, rebuilt
        return rebuilt

    def number_by_wheel(self, keys):
        factorizer = self.kind(len(keys))
        labels = factorizer.factorize(keys)
        return factorizer.uniques.to_array(), labels

    cdef tuple number_with(self, ndarray values):
        """Returns the keys so far followed by the new ones, and the numbers of `values`. The former keep theirs, as they come first."""
        cdef ndarray rows = np.concatenate([self.keys, values]) if len(self.keys) else values
        keys, labels = number(rows, self.number_by_wheel, False, is_copy=True)
        return keys, labels[len(self.keys):]


cdef tuple found_in(labels):
    is_found = labels != -1
    return labels[is_found], np.flatnonzero(is_found)


cdef object merge_keys_for(factorizer, size_hint, bint uses_mask):
    name = type(factorizer).__name__
    if uses_mask or is_profiled() or not name.startswith(("Int", "UInt", "Float")):
        return None
    return MergeKeys(getattr(wheel, name), size_hint) if is_called_by("pandas.core.reshape.merge", "_factorize_keys") else None
