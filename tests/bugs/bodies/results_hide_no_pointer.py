"""With either compiler, no kind of loop returns a hidden pointer, and plain classes still compile."""

from rig import SCRATCH, TARN, run, verdict

PRELUDE = r"""
#include <chrono>
#include <complex>
#include <tarn/tarn.hpp>
#include <variant>
template <class Member>
struct Built { constexpr Built() {} char code[8]{}; Member member{}; };
template <class Member>
class Private { char code[8]{}; Member member{}; };
template <class Member>
struct Open { char code[8]; Member member; };
template <class Member>
struct Either { union { char code[8]; Member member; }; };
#ifdef __clang__  // It can see into no union that has room for a pointer.
struct Tagged { char kind; union { int count; float value; }; };
#else
struct Tagged { int kind; union { long count; double value; }; };
#endif
class Name { char text[16]{}; };
class Mean { double total = 0; long count = 0; };
template <class... T>
void collected() { (tarn::collect(tarn::Domain(1), [](tarn::Index) { return T{}; }), ...); }
template <class T>
void reduced() { tarn::reduce(tarn::Domain(1), [](T a, T) { return a; }, [](tarn::Index) { return T{}; }); }
template <class... T>
void called() { (tarn::on(tarn::Array<int, 1>()(0), [] { return T{}; }), ...); }
"""
PLAIN = """collected<Built<double>, Name, Mean, Tagged, Open<Mean>, Open<std::optional<double>>, Open<std::complex<double>>,
  Open<std::variant<int, double>>, Open<std::chrono::seconds>, Open<double[40]>>();
  called<tarn::Array<int, 1>, std::vector<Built<long>>, std::pair<std::string, std::vector<bool>>>"""
HIDING = [
    "collected<Built<int*[2]>>",
    "collected<Open<Private<int*>>>",
    "collected<Either<int*>>",
    "reduced<Open<int*[2]>>",
    "called<std::vector<Private<int*[2]>>>",
]
wrong = []
for compiler in "g++", "clang++":
    for call in PLAIN, *HIDING:
        (SCRATCH / "job.cpp").write_text(f"{PRELUDE}int main() {{ {call}(); }}")
        done = run(TARN, "c++", "-c", "-O0", "job.cpp", env={"TARN_CXX": compiler})
        is_refused = done.returncode and "into a worker" in done.stderr
        if done.returncode if call is PLAIN else not is_refused:
            print(done.stderr)
            wrong.append(f"{compiler}: {call[:40]}")
verdict(not wrong, f"misjudged: {wrong}")
