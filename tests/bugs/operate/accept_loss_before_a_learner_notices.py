"""`tarn recover --accept-loss` resumes groups from a new replica that has not yet missed its leader."""

from _learner import check

check(is_paused=True)
