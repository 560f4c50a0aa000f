// tarn import and tarn export

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "files/programs/commands.hpp"
#include "tarn/error.hpp"
#include "tarn/files.hpp"

namespace tarn::files {
namespace {

std::atomic<bool> interrupted = false;

// Shows progress on a terminal. After the first Ctrl-C the copy stops and cleans up, and the second
// ends the program at once.
class Meter {
 public:
  explicit Meter(std::string label) : label_(std::move(label)) {
    struct sigaction action {};
    action.sa_handler = [](int) { interrupted = true; };
    action.sa_flags = SA_RESETHAND | SA_RESTART;
    for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
  }
  Meter(const Meter&) = delete;
  Meter& operator=(const Meter&) = delete;
  ~Meter() {
    if (on_terminal_) std::fputs("\r\033[K", stderr);
  }

  Progress progress() const {
    return [this](Index done, Index total) {
      if (interrupted) throw Error("it was interrupted");
      if (on_terminal_) fmt::print(stderr, "\r{}: {}%", label_, done * 100 / total);
    };
  }

 private:
  std::string label_;
  bool on_terminal_ = isatty(STDERR_FILENO) != 0;
};

struct ImportArguments {
  std::vector<std::filesystem::path> files;
  std::string variable;
  std::string array;
};

struct ExportArguments {
  std::string array;
  std::filesystem::path file;
  ExportOptions options;
};

}  // namespace

void define_import(CLI::App& command) {
  const auto given = std::make_shared<ImportArguments>();
  command.description("Load a NetCDF or Zarr variable as an array");
  command.add_option("files", given->files, "NetCDF files or Zarr stores, to be joined along time")
      ->required();
  command.add_option("--var", given->variable, "The variable's name in the files")->required();
  command.add_option("--as", given->array, "The new array's name")->required();
  command.callback([given] {
    const auto [array, warnings] = import_files(given->files, given->variable, given->array,
                                                Meter("Importing " + given->array).progress());
    for (const std::string& warning : warnings) fmt::print(stderr, "tarn import: {}\n", warning);
    fmt::print("Imported {}: {} {}\n", array.name, fmt::join(array.extents, "x"),
               name_of(array.type));
  });
}

void define_export(CLI::App& command) {
  const auto given = std::make_shared<ExportArguments>();
  command.description("Write an array as NetCDF or Zarr");
  command.add_option("array", given->array, "The array's name")->required();
  command.add_option("file", given->file, "A name that ends in .nc or .zarr")->required();
  command.add_flag("--overwrite", given->options.overwrite, "Replace the file if it exists");
  command.add_option("--zarr-version", given->options.zarr_version, "2 or 3")
      ->capture_default_str();
  command.callback([given] {
    const Meter meter("Exporting " + given->array);
    given->options.progress = meter.progress();
    export_file(given->array, given->file, given->options);
  });
}

}  // namespace tarn::files
