#include <unistd.h>

#include <fstream>

#include "fuzz/target.hpp"

namespace tarn::fuzz {

std::filesystem::path empty_folder() {
  static const struct Folder {
    std::filesystem::path path =
        std::filesystem::temp_directory_path() / ("tarn-fuzz-" + std::to_string(getpid()));
    ~Folder() { std::filesystem::remove_all(path); }
  } kFolder;
  std::filesystem::remove_all(kFolder.path);
  std::filesystem::create_directory(kFolder.path);
  return kFolder.path;
}

void write_input(const std::filesystem::path& file, std::string_view input) {
  std::filesystem::create_directories(file.parent_path());
  std::ofstream(file, std::ios::binary) << input;
}

}  // namespace tarn::fuzz
