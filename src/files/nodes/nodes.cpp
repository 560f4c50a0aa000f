#include "files/nodes/nodes.hpp"

#include "caller/library/runtime.hpp"
#include "caller/library/saves.hpp"
#include "caller/library/transient_arrays.hpp"
#include "node/keeper.hpp"

namespace tarn::files {
namespace {

constexpr std::size_t kFewestFilesForNodes = 100;
constexpr Index kFewestBytesForNodes = Index{256} << 20;
constexpr Index kFewestBytesToTell = Index{16} << 30;
constexpr Index kTasksInShare = 64;

}  // namespace

void Nodes::expect(std::size_t files, Index bytes) {
  bytes_ += bytes;
  is_large_ |= files >= kFewestFilesForNodes || bytes_ >= kFewestBytesForNodes;
  if (bytes_ >= kFewestBytesToTell && !untold_.empty()) tell_(std::exchange(untold_, {}));
}

void Nodes::give_up_after(const std::string& failure) {
  give_up(
      fmt::format("a node failed: {}. Nodes reach only the folders that the operator gives to "
                  "`tarn node --user-reads` and `--user-writes`",
                  failure));
}

void Nodes::give_up(const std::string& why) {
  if (use_ == Use::kAlways) throw Error(why);
  use_ = Use::kNever;
  untold_ = why + ". This program does it by itself, which takes longer";
  expect(0, 0);
}

std::span<const Region> Nodes::take_batch(std::span<const Region>& tiles) {
  const Index count = std::min(std::ssize(tiles), kTasksInShare * library::share_count());
  return std::exchange(tiles, tiles.subspan(count)).first(count);
}

void Nodes::add(const FileTask& task, dynamic::GraphJob& job) {
  const Index number = std::ssize(job.work);
  job.wanted.push_back(number);
  dynamic::Work& work = job.work.emplace_back();
  work.bundle.kept = {number};
  work.code = wire::encode_flat(task).text();
  const auto note_boxes = [&](const auto& one) {
    if constexpr (requires { one.boxes; })
      for (const Region& box : one.boxes) work.boxes.emplace_back(0, box);
  };
  std::visit(note_boxes, task);
}

std::vector<std::string> Nodes::run(dynamic::GraphJob job) {
  std::error_code no_folder;
  job.what = "the nodes' part";
  job.command = node::kFileCommand;
  job.common =
      wire::encode_flat(TaskSetting{.folder = std::filesystem::current_path(no_folder)}).text();
  try {
    std::vector<std::string> replies = dynamic::run_graph(job, [] {});
    library::finish_saves();
    return replies;
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const library::NoMajority&) {
    throw;
  } catch (const Error& error) {
    give_up(error.what());
    return {};
  }
}

}  // namespace tarn::files
