"""A static that a body initialises is destroyed when the program ends."""

from _serial import check

check(
    r"""
long reported = -1;
struct Tally {
  long clipped = 0;
  ~Tally() { reported = clipped; }
};
double clip(double humidity) {
  static Tally tally;
  if (humidity <= 100) return humidity;
  ++tally.clipped;
  return 100;
}

bool has_run = false;
void test() {
  std::atexit([] { if (has_run) compare("the tally that is reported at exit", reported, 900); });
#ifdef CONTROL
  clip(0);
#endif
  const auto out = fresh<double>("out", Domain(1000));
  tarn::forall(out.domain(), [=](Index k) { out(k) = clip(k); });
  clip(101);
  has_run = true;
}
"""
)
