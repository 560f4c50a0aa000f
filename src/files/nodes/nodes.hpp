// Has the nodes share the work of an import or an export, as far as they can reach its files.
#pragma once

#include "caller/dynamic/graphs/graph.hpp"
#include "files/nodes/tasks.hpp"

namespace tarn::files {

// Only the stock worker has file processes, so a user's own program can't use them.
class Nodes {
 public:
  enum class Use : std::uint8_t { kNever, kIfAble, kAlways };
  using Tell = std::function<void(const std::string&)>;

  // `tell` hears once why a long copy must do without them.
  explicit Nodes(Use use = Use::kNever, Tell tell = {}) : use_(use), tell_(std::move(tell)) {}

  // Says how large the work is. Small work is done before the nodes would have started.
  void expect(std::size_t files, Index bytes);
  bool are_in_use() const { return use_ == Use::kAlways || (use_ == Use::kIfAble && is_large_); }
  // The rest is left to the caller. Throws if it may not be.
  void give_up(const std::string& why);

  // Takes off as many tiles as one step should have. A fault costs at most those.
  static std::span<const Region> take_batch(std::span<const Region>& tiles);

  // As one step, whose tasks may use one array. The caller must itself do each that has no answer,
  // and so meets any fault that is in the files. The nodes are given up if most fail, or any of an
  // export.
  template <class Task>
  std::vector<std::optional<typename Task::Answer>> run(
      std::size_t count, const std::function<Task(std::size_t)>& make,
      const std::vector<dynamic::Array>& array = {}) {
    dynamic::GraphJob job{.arrays = array};
    if (std::is_same_v<Task, ImportTile>) job.targets = {0};
    for (std::size_t k = 0; k < count; ++k) add(make(k), job);
    std::vector<std::optional<typename Task::Answer>> answers(count);
    std::vector<std::string> failures;
    for (std::size_t k = 0; std::string & bytes : run(std::move(job))) {
      Reply<Task> reply;
      wire::Reader reader(Buffer::adopt(std::move(bytes)));
      reader.get(reply);
      if (!reader.ok()) reply = std::string("a node's answer could not be read");
      if (reply.index() == 0) answers[k] = std::move(std::get<0>(reply));
      if (!answers[k++]) failures.push_back(std::get<1>(reply));
    }
    if (!failures.empty() &&
        (use_ == Use::kAlways || std::is_same_v<Task, ExportTile> || failures.size() * 2 > count))
      give_up_after(failures.front());
    return answers;
  }

 private:
  void give_up_after(const std::string& failure);
  static void add(const FileTask& task, dynamic::GraphJob& job);
  // Gives nothing if it has given up.
  std::vector<std::string> run(dynamic::GraphJob job);

  Use use_;
  Tell tell_;
  bool is_large_ = false;
  Index bytes_ = 0;
  std::string untold_;
};

}  // namespace tarn::files
