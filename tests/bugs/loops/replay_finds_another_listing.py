"""A replay that finds another listing or link fails its step."""

from rig import SCRATCH, Cluster, program, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
namespace fs = std::filesystem;
long entries(const char* folder) { return std::distance(fs::directory_iterator(folder), {}); }
void attempt(const std::string& name, auto read, auto change) try {
  const auto a = tarn::create<long>(name, tarn::Domain(1));
  const long first = read();
  tarn::step([&] {
    tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = read(); });
    change();
    tarn::create<long>(name + "-other", tarn::Domain(1))(0) = 1;
  });
  std::cout << name << (a(0) == first ? " saved; " : " wrong; ");
} catch (const tarn::Error&) {
  std::cout << name << " refused; ";
}
int main() {
  for (const char* folder : {"control", "dot", "run[1]"}) fs::create_directory(folder);
  attempt("control", [] { return entries(AT "/control"); }, [] { std::ofstream("control/done"); });
  attempt("dot", [] { return entries(AT "/dot"); }, [] { std::ofstream("dot/.done"); });
  attempt("bracket", [] { return entries(AT "/run[1]"); }, [] { std::ofstream("run[1]/done"); });
  fs::create_symlink("dot", "latest");
  attempt("link", [] { return long(fs::read_symlink(AT "/latest").string().size()); }, [] { fs::remove("latest"); fs::create_symlink("control", "latest"); });
}
""",
    f'-DAT="{SCRATCH}"',
)
done = Cluster(3).run(job)
verdict(done.stdout.count("refused") == 4, done.stdout + done.stderr)
