"""A serial loop may open, read and close a file, also after a parallel loop."""

from _serial import check

check(
    r"""
long calls;
int first_letter() {
  std::FILE* file = std::fopen("/etc/passwd", "r");
  const int letter = std::fgetc(file);
  std::fclose(file);
  return letter;
}
void test() {
  const auto out = fresh<double>("out", Domain(20));
#ifndef CONTROL
  tarn::forall(out.domain(), [=](Index k) { out(k) = k; });
#endif
  tarn::forall(out.domain(), [=](Index k) { out(k) = ++calls + first_letter(); });
  compare("letters", out.get(), [](Index k) { return k + 1 + first_letter(); });
}
""",
    may_refuse=False,
)
