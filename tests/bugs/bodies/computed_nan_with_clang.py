"""With clang too, a body sees every NaN that it has computed as the standard one."""

import os

from _computed_nans import SOURCE
from _serial import holds

os.environ["TARN_CXX"] = "clang++"
holds(SOURCE)
