"""A mathematical function gives the same bits whether or not inlining has shown its argument to the compiler."""

from _compilers import prints_done

prints_done(
    r"""
template <int... kAll>
[[gnu::flatten]] void check(const char* what, auto function, std::integer_sequence<int, kAll...>) {
  static volatile int zero = 0;
  int known = 0;
  if (((function(kAll + known) != function(kAll + zero)) + ...)) std::printf("%s differs; ", what);
}
volatile double half = 0.5;
void test(const std::string&) {
  const auto some = std::make_integer_sequence<int, 200>();
  check("sincosf", [](int k) { float s, c; return sincosf(k * 0.37F, &s, &c), std::pair(s, c); }, some);
  check("lgamma_r", [](int k) { int sign; return lgamma_r(1 + k * 0.37, &sign); }, some);
  check("tanhf", [](int k) { return std::tanh(k * 0.037F); }, some);
  const auto power = [](double x, double y) { return std::pow(x, y); };
  int unlike = 0;
  for (int k = 0; k < 100000; ++k) unlike += power(0.5, k * 1e-3) != power(half, k * 1e-3);
  std::printf("%sdone", unlike ? "pow differs; " : "");
}
""",
    [("g++", "-O3"), ("clang++", "-O3")],
)
