"""However a body looks at a NaN that it has computed, it sees the standard one. Others keep their bits."""

from _computed_nans import SOURCE
from _serial import holds

holds(SOURCE, "-fchecking")
