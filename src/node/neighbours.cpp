#include "node/neighbours.hpp"

#include <absl/strings/str_split.h>

#include <cctype>
#include <fstream>
#include <sstream>

#include "net/config/cluster.hpp"
#include "node/folder.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLinkPrefix = "neighbour-";

std::vector<os::Path> entries_of(const os::Path& folder) {
  std::vector<os::Path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error))
    entries.push_back(entry->path());
  return entries;
}

std::vector<std::string> words_in(const os::Path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return absl::StrSplit(text.str(), '\0');
}

// Given as NAME=VALUE, or as the word after NAME.
std::string value_of(const std::string& name, const std::vector<std::string>& words) {
  for (std::size_t k = 0; k < words.size(); ++k) {
    if (words[k].starts_with(name + '=')) return words[k].substr(name.size() + 1);
    if (words[k] == name && k + 1 < words.size()) return words[k + 1];
  }
  return {};
}

// Only a process of this node's account lets its working folder be known, and only such a node's
// files can be read by workers. Gives whether it is a node.
bool add_running(const os::Path& process, std::vector<os::Path>& paths) {
  std::error_code error;
  if (!fs::read_symlink(process / "exe", error).filename().native().starts_with("tarn-node"))
    return false;
  const os::Path place = fs::read_symlink(process / "cwd", error);
  const std::vector<std::string> words = words_in(process / "cmdline");
  const os::Path folder = place / value_of("--dir", words);
  if (error || !find_mark(folder)) return false;
  paths.push_back(folder);
  std::string file = value_of("--cluster", words);
  if (file.empty()) file = value_of("TARN_CLUSTER", words_in(process / "environ"));
  if (const auto cluster = config::read_cluster(place / file); cluster.ok())
    paths.insert(paths.end(), {cluster->node_key, cluster->client_key});
  return true;
}

}  // namespace

std::vector<os::Path> Neighbours::find_new() {
  const std::lock_guard lock(mutex_);
  std::error_code error;
  const os::Path own = fs::canonical(folder_, error);
  std::vector<os::Path> paths;
  for (const os::Path& entry : entries_of(own)) {
    if (entry.filename().native().starts_with(kLinkPrefix)) paths.push_back(entry);
  }
  if (is_in_workers_reach(options_, own)) {
    for (const os::Path& entry : entries_of(own.parent_path()))
      if (!known_.contains(entry) && find_mark(entry)) paths.push_back(entry);
  }
  std::set<os::Path> nodes;
  for (const os::Path& process : entries_of("/proc")) {
    if (std::isdigit(process.filename().native().front()) != 0 &&
        (examined_.contains(process) || add_running(process, paths)))
      nodes.insert(process);
  }
  examined_ = std::move(nodes);

  std::vector<os::Path> found;
  for (const os::Path& path : paths) {
    const os::Path real = fs::canonical(path, error);
    if (error || real == own || !known_.insert(real).second || !is_in_workers_reach(options_, real))
      continue;
    found.push_back(real);
    const auto name = storage::checksum_of(std::as_bytes(std::span(real.native())));
    fs::create_symlink(real, own / fmt::format("{}{:016x}", kLinkPrefix, name), error);
  }
  return found;
}

}  // namespace tarn::node
