"""On a shared cluster, a body's dlopen, ftw, wordexp and getpwuid give the program's answer or fail the loop."""

from _shared_cluster import Shared
from rig import SCRATCH, must, program, undecided, verdict

HOME = SCRATCH / "home"
HOME.mkdir()
(HOME / "scheme.c").write_text("double albedo(void) { return 0.6; }\n")
must("cc", "-shared", "-fPIC", HOME / "scheme.c", "-o", HOME / "scheme.so")
PROGRAM = program(
    r"""
#include <dlfcn.h>
#include <ftw.h>
#include <pwd.h>
#include <wordexp.h>
#include <cstdio>
#include <tarn/tarn.hpp>
double value(int kind) {
  if (kind == 0) {
    void* plugin = dlopen(HOME "/scheme.so", RTLD_NOW);
    return plugin ? reinterpret_cast<double (*)()>(dlsym(plugin, "albedo"))() : 0.3;
  }
  if (kind == 1) return ftw(HOME, [](const char*, const struct stat*, int type) { return int(type == FTW_F); }, 4);
  if (kind == 3) return getpwuid(1) != nullptr;
  wordexp_t words;
  wordexp(HOME "/*", &words, WRDE_NOCMD);
  const double count = words.we_wordc;
  wordfree(&words);
  return count;
}
int main(int, char** words) try {
  const int kind = std::atoi(words[1]);
  const auto a = tarn::create<double>(words[1], tarn::Domain{100});
  tarn::forall(a.domain(), [=](tarn::Index i) { a(i) = value(kind); });
  a(99) == value(kind) ? std::printf("same") : std::printf("%g for %g", +a(99), value(kind));
} catch (const tarn::Error&) { std::printf("refused"); }
""",
    f'-DHOME="{HOME}"',
)


def wrong(*options: object) -> dict[str, str]:
    cluster = Shared(3, *options)
    ann = cluster.user("ann")
    calls = enumerate(("dlopen", "ftw", "wordexp", "getpwuid"))
    said = {name: cluster.run(PROGRAM, kind, env=ann).stdout for kind, name in calls}
    print(said)
    return {name: text for name, text in said.items() if text not in ("same", "refused")}


if control := wrong("--allow-read", HOME):
    undecided(f"with --allow-read: {control}")
found = wrong()
verdict(not found, f"the loops saved {found}")
