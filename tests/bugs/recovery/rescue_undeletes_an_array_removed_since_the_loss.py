"""A returned disk's writes to an array can be rescued, though the array was removed after the loss was accepted."""

from _rescue import rescued
from rig import verdict

found = rescued()
verdict(found == "48 of 48 rows", found)
