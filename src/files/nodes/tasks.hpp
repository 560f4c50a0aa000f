// What the file processes on the nodes do for imports and exports. Any task may run more than once.
#pragma once

#include <variant>

#include "files/series.hpp"

namespace tarn::files {

// Opens one variable of several files.
struct OpenFiles {
  struct Opened {
    Source source;
    Described described;
    std::vector<std::string> warnings;
    TARN_FIELDS(source, described, warnings)
  };
  using Answer = std::vector<Opened>;

  std::vector<std::pair<std::string, std::uint64_t>> files;  // With the stamps that the caller saw.
  std::string variable;
  Readings readings;
  TARN_FIELDS(files, variable, readings.fill, readings.limits, readings.is_blanked)
};

struct ImportTile {
  using Answer = std::vector<Decoder::Evidence>;  // For each piece.

  Excerpt excerpt;
  std::vector<Region> boxes;  // Of the array. Its values fill them in turn.
  TARN_FIELDS(excerpt, boxes)
};

// Fills files of Zarr chunks, which the caller has made, and syncs them.
struct ExportTile {
  using Answer = std::tuple<>;

  ElementType type{};
  Region tile;
  std::vector<Region> boxes;
  Shape chunk;
  int compression = 0;
  std::vector<std::string> files;  // Of its chunks, in row-major order.
  TARN_FIELDS(type, tile, boxes, chunk, compression, files)
};

using FileTask = std::variant<OpenFiles, ImportTile, ExportTile>;

// A task's answer, or else what went wrong.
template <class Task>
using Reply = std::variant<typename Task::Answer, std::string>;

// Comes with each task. Its version stays first.
struct TaskSetting {
  std::string version = TARN_VERSION;
  std::string folder;  // The caller's, for relative paths.
  TARN_FIELDS(version, folder)
};

// The program of a file process.
[[noreturn]] void serve_worker();

}  // namespace tarn::files
