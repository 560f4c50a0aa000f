"""Groups that `tarn recover --accept-loss` resumes from a new replica have its writes, also if its node never restarted."""

from _learner import check

check(is_paused=False)
