"""g++ refuses `sizeof` an element, which is its proxy's, and `sizeof(+a(i))` is that of its value."""

from _bodies import PRELUDE, account, program
from rig import SCRATCH, TARN, Cluster, run, verdict

START = 'void test(const std::string&) { const auto a = fresh<float>("a", Domain{1});'
for use in (
    'std::printf("%zu", sizeof a(0));',
    "tarn::forall(a.domain(), [=](Index k) { a(k) = sizeof(a(k)); });",
    "[](auto any) { any(0) = sizeof any(0); }(a);",
):
    (SCRATCH / "size.cpp").write_text(PRELUDE + START + use + "}")
    done = run(TARN, "c++", "-fsyntax-only", "size.cpp")
    if done.returncode == 0 or "sizeof(+a(i))" not in done.stderr:
        verdict(False, f"{use} gave: {done.stderr}")
done = Cluster(3).run(program(START + 'std::printf("%zu", sizeof(+a(0))); }'))
verdict(done.stdout == "4", account(done))
