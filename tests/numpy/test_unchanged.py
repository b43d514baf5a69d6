"""What the packages' own tests do not ask, and a script can see. `check --tuned` runs this too."""

import pickle
import subprocess
import sys

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from scipy import sparse

ROWS = 3_000_000


def test_a_large_columns_order_is_chunked():
    keys = pa.array(np.arange(ROWS) << 36).cast(pa.large_string())
    assert type(pc.array_sort_indices(pa.chunked_array([keys]), order="ascending", null_placement="at_end")) is pa.ChunkedArray


def test_functions_and_engines_can_be_pickled():
    pickle.dumps([pc.call_function, pd.Index([1, 2])._engine, pd._libs.groupby.group_sum, pd._libs.algos.rank_1d])


def test_an_index_has_pandas_own_engine():
    assert {kind.__module__ for kind in type(pd.Index([2, 2, 1])._engine).__mro__} == {"pandas._libs.index", "builtins"}


def test_no_import_warns_as_one_that_turns_the_gil_on_does():
    subprocess.run([sys.executable, "-W", "error", "-c", "import pandas, scipy.sparse.csgraph"], check=True)


def test_the_tables_nan_survives_an_update():
    table = np.full(ROWS, np.nan)
    np.add.at(table, np.random.default_rng(1).integers(0, ROWS, ROWS), -np.nan)
    assert not np.signbit(table).any()


def test_a_product_with_a_nan_is_summed_once():
    vector = np.append(np.ones(ROWS), np.nan)
    np.testing.assert_array_equal(sparse.eye_array(len(vector), format="csr") @ vector, vector)
