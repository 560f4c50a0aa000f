// Saves named steps for 1938d077.tar.xz, and later finds them saved. It prints what it found.
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>

int main(int /*count*/, char** words) {
  const std::string name = words[1];
  const auto line = tarn::Domain(12).distributed(tarn::Distribution::cyclic, {1});
  if (tarn::list(name).empty()) tarn::create<long>(name, line);
  const auto log = tarn::open<long, 1>(name);
  const auto entries = [&] { return std::ranges::count(log.get(), 1); };
  for (int day = 0; day < std::stoi(words[2]); ++day) {
    try {
      const auto add = [&] { log(entries()) = 1; };
      std::printf("%s ",
                  tarn::step(tarn::named(name + std::to_string(day)), add) ? "ran" : "skipped");
    } catch (const tarn::Error&) {
      std::printf("refused ");
    }
  }
  std::printf("%td\n", entries());
}
