// The imports and exports of <tarn/files.hpp>, with the help of the nodes.
#pragma once

#include "files/nodes/nodes.hpp"

namespace tarn::files {

struct Import {
  std::vector<Path> paths;
  std::string name;  // Of the array, or the prefix for all variables.
  Progress progress;
  Readings readings;
  Nodes nodes = Nodes();

  Imported one(const std::string& variable);
  Imported appended(const std::string& variable);
  std::vector<Imported> all();
};

// Gives the arrays that some names stand for at present.
using Listing = std::function<std::vector<std::string>()>;

void export_arrays(const std::vector<std::string>& names, const Path& file,
                   const ExportOptions& options, Nodes nodes, const Listing& list);

}  // namespace tarn::files
