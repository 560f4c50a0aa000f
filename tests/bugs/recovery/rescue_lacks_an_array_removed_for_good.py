"""A returned disk's writes to an array can be rescued, though the array was removed for good after the loss was accepted.

The catalog has then forgotten its name, type and layout, as it was told to.
"""

# Open bug: expected to fail.

from _rescue import rescued
from rig import verdict

found = rescued("--now")
verdict(found == "48 of 48 rows", found)
