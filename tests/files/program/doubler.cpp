// doubler IN OUT: a user's program that has both files and a loop of its own.

#include <cstdio>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>

int main(int /*argc*/, char** argv) {
  using tarn::Index;
  tarn::import_file(argv[1], "v", "doubled");
  const auto field = tarn::open<float, 3>("doubled");
  tarn::forall(field.domain(), [=](Index t, Index y, Index x) { field(t, y, x) *= 2; });
  tarn::export_file("doubled", argv[2]);
  const tarn::Coordinate time = tarn::coordinate("doubled", "time");
  std::printf("%ld values, by %s, %s, until %ld\n", tarn::statistics("doubled").count,
              tarn::dimensions("doubled").front().c_str(), time.attributes.at("calendar").c_str(),
              time.integers.back());
}
