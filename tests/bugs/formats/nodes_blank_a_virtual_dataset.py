"""A large import of a virtual dataset has the values of a source that the nodes may not open, or fails."""

from _virtual import check

check("project/1990.nc", "home/1991.nc")
