"""A body that goes on writing to a stream after an error of its own is not taken to have met a bad disk."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <cerrno>
void test(const std::string&) {
  try {
    std::printf("%ld ", tarn::reduce(Domain{6}, tarn::sum, [](Index) -> long {
      std::FILE* file = std::tmpfile();
      std::FILE* only_written = fdopen(dup(fileno(file)), "w");
      std::fgetc(only_written);
      std::strtod("1e999", nullptr);  // Which changes errno.
      std::fputs("text", only_written);
      std::fclose(only_written);
      const long length = lseek(fileno(file), 0, SEEK_END);
      return std::fclose(file), length;
    }));
  } catch (const tarn::Error& error) { show(error); }
  try {
    tarn::forall(Domain{6}, [](Index) {
      char small[2];
      std::tmpfile();
      std::FILE* memory = fmemopen(small, sizeof small, "w");
      std::fputs("too long", memory), std::fflush(memory), std::fputs("more", memory), std::fclose(memory);
      throw std::runtime_error("a label is too long");
    });
  } catch (const std::runtime_error& error) { std::strstr(error.what(), "a label") ? void(std::printf("own")) : show(error); }
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "24 own", account(done))
