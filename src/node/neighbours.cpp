#include "node/neighbours.hpp"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <cctype>
#include <deque>
#include <fstream>
#include <sstream>
#include <thread>

#include "net/config/cluster.hpp"
#include "node/folder.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLinkPrefix = "neighbour-";
constexpr auto kSearchPatience = std::chrono::seconds(3);
constexpr auto kHidingPatience = std::chrono::seconds(15);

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

// The option may be repeated, and takes all the words up to the next option.
std::vector<os::Path> allowed_by(const std::vector<std::string>& words, const os::Path& place) {
  constexpr std::string_view kOption = "--allow-read";
  std::vector<os::Path> paths;
  bool is_value = false;
  for (const std::string& word : words) {
    if (word.starts_with("--")) {
      is_value = word.starts_with(kOption);
      if (is_value && word != kOption) paths.push_back(place / word.substr(kOption.size() + 1));
    } else if (is_value && !word.empty()) {
      paths.push_back(place / word);
    }
  }
  return paths;
}

struct Running {
  os::Path folder;
  os::Path cluster_file;
  WorkerOptions reach;  // Only what says where its workers may read.
};

// Only a process of this node's account lets its working folder be known, and only such a node's
// files can be read by workers.
std::optional<Running> as_node(const os::Path& process) {
  std::error_code error;
  if (std::isdigit(process.filename().native().front()) == 0) return std::nullopt;
  const os::Path program = fs::read_symlink(process / "exe", error);
  if (!program.filename().native().starts_with("tarn-node")) return std::nullopt;
  const os::Path place = fs::read_symlink(process / "cwd", error);
  const std::vector<std::string> words = words_in(process / "cmdline");
  const os::Path folder = place / value_of("--dir", words);
  if (error || !find_mark(folder)) return std::nullopt;
  std::string file = value_of("--cluster", words);
  if (file.empty()) file = value_of("TARN_CLUSTER", words_in(process / "environ"));
  return Running{folder,
                 place / file,
                 {.one_user = std::ranges::count(words, "--one-user") > 0,
                  .prefix = program.parent_path().parent_path(),
                  .readable = allowed_by(words, place)}};
}

// It goes by names alone, as anybody may have written the file, and could name what workers need.
// One that this account can't read needs no hiding, which would close the folders above it.
bool is_key(const os::Path& file) {
  static const config::Cluster kUsual;
  std::error_code error;
  return (file.filename() == kUsual.node_key || file.filename() == kUsual.client_key) &&
         fs::is_regular_file(fs::symlink_status(file, error)) &&
         fs::exists(file.parent_path() / "cluster.toml", error) &&
         ::access(file.c_str(), R_OK) == 0;
}

std::string link_name_of(const os::Path& path) {
  return fmt::format("{}{:016x}", kLinkPrefix,
                     storage::checksum_of(std::as_bytes(std::span(path.native()))));
}

// A node that has no worker looks for neighbours before it starts one.
bool exposes(const Running& node, const os::Path& folder) {
  const auto is_scratch = [](const os::Path& entry) {
    return entry.filename().native().starts_with(kScratchPrefix);
  };
  std::error_code error;
  return looks_from_the_start(node.reach) && !fs::equivalent(node.folder, folder, error) &&
         is_in_workers_reach(node.reach, folder) &&
         !fs::is_symlink(node.folder / link_name_of(folder), error) &&
         std::ranges::any_of(entries_of(node.folder / kWorkersFolder), is_scratch);
}

}  // namespace

bool looks_from_the_start(const WorkerOptions& options) {
  return !options.one_user || !options.readable.empty();
}

Neighbours::Neighbours(os::Path folder, WorkerOptions options)
    : folder_(std::move(folder)),
      options_(std::move(options)),
      search_(std::async(std::launch::async, [this] { search(); })) {
  search_.wait_for(kSearchPatience);
}

// Shallow folders come first. The rest of /usr is the package manager's.
void Neighbours::search() {
  std::deque<os::Path> folders(options_.readable.begin(), options_.readable.end());
  folders.emplace_back("/usr/local");
  for (; !folders.empty(); folders.pop_front()) {
    std::error_code error;
    for (fs::directory_iterator entry(folders.front(), error); entry != end(entry);
         entry.increment(error)) {
      std::error_code gone;
      if (is_mark(entry->path())) {
        const std::lock_guard lock(mutex_);
        searched_out_.push_back(folders.front());
      } else if (is_key(entry->path())) {
        const std::lock_guard lock(mutex_);
        searched_out_.push_back(entry->path());
      } else if (!entry->is_symlink(gone) && entry->is_directory(gone)) {
        folders.push_back(entry->path());
      }
    }
  }
}

std::vector<os::Path> Neighbours::find_new() {
  const std::lock_guard lock(mutex_);
  std::error_code error;
  const os::Path own = fs::canonical(folder_, error);
  std::vector<os::Path> paths = std::exchange(searched_out_, {});
  for (const os::Path& entry : entries_of(own)) {
    if (entry.filename().native().starts_with(kLinkPrefix)) paths.push_back(entry);
  }
  if (is_in_workers_reach(options_, own)) {
    for (const os::Path& entry : entries_of(own.parent_path()))
      if (!known_.contains(entry) && find_mark(entry)) paths.push_back(entry);
  }
  std::set<os::Path> nodes;
  std::set<os::Path> cluster_files;  // Hundreds of nodes may share one, which is then long.
  for (const os::Path& process : entries_of("/proc")) {
    if (examined_.contains(process)) {
      nodes.insert(process);
    } else if (const std::optional<Running> node = as_node(process)) {
      nodes.insert(process);
      paths.push_back(node->folder);
      cluster_files.insert(node->cluster_file);
    }
  }
  examined_ = std::move(nodes);
  for (const os::Path& file : cluster_files) {
    if (const auto cluster = config::read_cluster(file); cluster.ok())
      paths.insert(paths.end(), {cluster->node_key, cluster->client_key});
  }

  std::vector<os::Path> found;
  for (const os::Path& path : paths) {
    const os::Path real = fs::canonical(path, error);
    if (!error && real != own && known_.insert(real).second && is_in_workers_reach(options_, real))
      found.push_back(real);
  }
  return found;
}

void Neighbours::note_hidden(const std::vector<os::Path>& paths) const {
  std::error_code error;
  for (const os::Path& path : paths) fs::create_symlink(path, folder_ / link_name_of(path), error);
}

Status Neighbours::await_being_hidden() const {
  const auto deadline = std::chrono::steady_clock::now() + kHidingPatience;
  std::error_code error;
  const os::Path own = fs::canonical(folder_, error);
  for (const os::Path& process : entries_of("/proc")) {
    for (auto node = as_node(process); node && exposes(*node, own); node = as_node(process)) {
      if (std::chrono::steady_clock::now() > deadline) {
        return fault(Code::kDenied,
                     "the workers of the node in {} can read {}, and that node has not ended them. "
                     "Restart it, or give this node a folder that is not under its --allow-read",
                     node->folder.string(), own.string());
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
  return {};
}

}  // namespace tarn::node
