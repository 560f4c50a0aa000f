// tarn import and tarn export

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "caller/library/transient_arrays.hpp"
#include "files/drafts.hpp"
#include "files/labels/stored.hpp"
#include "files/programs/commands.hpp"
#include "files/programs/printable.hpp"
#include "files/transfers.hpp"
#include "tarn/error.hpp"
#include "tarn/files.hpp"

namespace tarn::files {
namespace {

constexpr auto kTimeToStop = std::chrono::milliseconds(2500);  // The manual promises an end in 3 s.

std::atomic<int> interrupted = 0;  // By this signal.
std::atomic<bool> loops_must_stop = false;

// A copy that is waiting for the cluster can't notice that it has been interrupted.
void end_if_stalled() {
  while (interrupted == 0) std::this_thread::sleep_for(std::chrono::milliseconds(100));
  std::this_thread::sleep_for(kTimeToStop);
  Draft::remove_all();
  std::raise(interrupted);
}

// Shows progress on a terminal. After the first Ctrl-C the copy stops and cleans up, and the second
// ends the program at once.
class Meter {
 public:
  explicit Meter(const std::string& label) : label_(printable(label)) {
    struct sigaction action {};
    action.sa_handler = [](int number) {
      interrupted = number;
      loops_must_stop = true;
    };
    action.sa_flags = SA_RESETHAND | SA_RESTART;
    for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
    // A terminal that closes sends this. Under nohup it is ignored, and must stay so.
    if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) sigaction(SIGHUP, &action, nullptr);
    library::heed_interruption(loops_must_stop);
    std::thread(end_if_stalled).detach();
  }
  Meter(const Meter&) = delete;
  Meter& operator=(const Meter&) = delete;
  ~Meter() {
    if (on_terminal_) std::fputs("\r\033[K", stderr);
  }

  Progress progress() const {
    return [this](Index done, Index total) {
      if (interrupted != 0) throw Error("it was interrupted");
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
  Readings readings;
  bool append = false;
  Nodes::Use use = Nodes::Use::kIfAble;
};

struct ExportArguments {
  std::vector<std::string> names;  // Of the arrays, and then of the file.
  std::vector<std::string> chunks;
  ExportOptions options;
  Nodes::Use use = Nodes::Use::kIfAble;
};

template <class Choice>
void add_choice(CLI::App& command, const char* option, Choice& chosen,
                const std::map<std::string, Choice>& choices, const char* description) {
  const auto choose = [&chosen, choices](const std::string& word) { chosen = choices.at(word); };
  command.add_option_function<std::string>(option, choose, description)
      ->check(CLI::IsMember(choices));
}

void add_choice_of_site(CLI::App& command, Nodes::Use& use) {
  add_choice(command, "--on", use, {{"nodes", Nodes::Use::kAlways}, {"here", Nodes::Use::kNever}},
             "Where to do it [default: on the nodes, if it is large and they can]");
}

Nodes nodes_for(const char* command, Nodes::Use use) {
  return Nodes(use, [command](const std::string& text) {
    fmt::print(stderr, "tarn {}: {}\n", command, printable(text));
  });
}

std::map<std::string, Index> chunk_lengths(const std::vector<std::string>& words) {
  std::map<std::string, Index> lengths;
  for (const std::string& word : words) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(word, absl::MaxSplits('=', 1));
    if (!absl::SimpleAtoi(parts.second, &lengths[parts.first]))
      throw Error(fmt::format(R"(--chunks takes lengths such as time=1,lat=90, not "{}")", word));
  }
  return lengths;
}

std::vector<Imported> run_import(const ImportArguments& given) {
  const Meter meter("Importing " + given.array);
  Import job{given.files, given.array, meter.progress(), given.readings,
             nodes_for("import", given.use)};
  if (!given.variable.empty())
    return {given.append ? job.appended(given.variable) : job.one(given.variable)};
  if (given.append || !given.array.ends_with('/'))
    throw Error(
        "--var is required, unless all variables go into new arrays under a prefix, as with --as "
        "era5/");
  return job.all();
}

// A name that ends in a slash, or in /@TAG, stands for the arrays directly under it.
std::vector<std::string> with_prefixes_listed(const std::vector<std::string>& names) {
  std::vector<std::string> all;
  for (const std::string& name : names) {
    const std::size_t before = all.size();
    for (const std::string& array : labels::selected_by(name))
      if (array.rfind('/') == name.rfind('/')) all.push_back(array);
    if (all.size() == before) all.push_back(name);
  }
  return all;
}

}  // namespace

void define_import(CLI::App& command) {
  const auto given = std::make_shared<ImportArguments>();
  command.description("Load a NetCDF or Zarr variable as an array");
  command.add_option("files", given->files, "NetCDF files or Zarr stores, to be joined along time")
      ->required();
  command.add_option("--var", given->variable, "The variable's name in the files [default: all]");
  command
      .add_option("--as", given->array, "The new array's name, or for all a prefix such as era5/")
      ->required();
  command.add_flag("--append", given->append,
                   "Add to the end of the array along time, or make one that can grow");
  // It imports an export in which somebody has blanked whole chunks. It is off because a chunk that
  // was lost looks just the same. Give it only if you blanked them. There is no figure to measure.
  // See journal/bugs/older-exports-lose-chunks.md.
  command.add_flag("--blanked", given->readings.is_blanked,
                   "The chunks that a Zarr export lacks were blanked on purpose");
  add_choice(command, "--fill", given->readings.fill,
             {{"missing", Readings::Fill::missing}, {"data", Readings::Fill::data}},
             "What the fill of unwritten cells is, where the file doesn't say");
  add_choice(command, "--limits", given->readings.limits,
             {{"stored", Readings::Limits::stored}, {"unpacked", Readings::Limits::unpacked}},
             "The units of a packed variable's valid range, where it could be in either");
  add_choice_of_site(command, given->use);
  command.callback([given] {
    for (const auto& [array, warnings] : run_import(*given)) {
      for (const std::string& warning : warnings)
        fmt::print(stderr, "tarn import: {}\n", printable(warning));
      fmt::print("Imported {}: {} {}\n", printable(array.name), fmt::join(array.extents, "x"),
                 name_of(array.type));
    }
  });
}

void define_export(CLI::App& command) {
  const auto given = std::make_shared<ExportArguments>();
  command.description("Write arrays as NetCDF or Zarr");
  command
      .add_option("names", given->names,
                  "Arrays or prefixes, and last a file that ends in .nc or .zarr")
      ->required()
      ->expected(2, -1);
  command
      .add_option("--compress", given->options.compression,
                  "From 0, for none, to 9 [default: 0 for NetCDF, 1 for Zarr]")
      ->type_name("LEVEL");
  command
      .add_option("--chunks", given->chunks, "Lengths of a chunk, which spans any other dimension")
      ->type_name("DIM=N,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  // It replaces an earlier export in one step. It is off because a mistyped name would destroy a
  // file. Give it for a backup that is renewed under one name. There is no figure to measure. See
  // journal/bugs/exports-destroy-files.md.
  command.add_flag("--overwrite", given->options.overwrite, "Replace the file if it exists");
  command.add_option("--zarr-version", given->options.zarr_version, "2 or 3")
      ->capture_default_str();
  add_choice_of_site(command, given->use);
  command.callback([given] {
    const std::string file = given->names.back();
    given->names.pop_back();
    given->options.chunks = chunk_lengths(given->chunks);
    const Meter meter("Writing " + file);
    given->options.progress = meter.progress();
    export_arrays(given->names, file, given->options, nodes_for("export", given->use),
                  [&] { return with_prefixes_listed(given->names); });
  });
}

}  // namespace tarn::files
