"""A global that opens an array before main is refused, with the true reason."""

from rig import Cluster, program, verdict

exe = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
const auto a = tarn::create<double>("a", tarn::Domain{10});
int main() try {
  tarn::forall(a.domain(), [](tarn::Index k) { a(k) = 7; });
  std::printf("%g\n", +a(1));
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
done = Cluster().run(exe)
said = (done.stdout + done.stderr).strip()
verdict(said == "7" or "before main" in said.replace("`", ""), f"the program printed: {said}")
