// tarn top

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "cli/commands.hpp"
#include "cli/store_connection.hpp"
#include "cli/survey.hpp"
#include "cli/troubles.hpp"
#include "node/number_option.hpp"

namespace tarn::cli {
namespace {

using ArrayNames = std::map<ArrayId, std::string>;

struct TopOptions {
  os::Path cluster_file;
  double interval_s = 2;
  std::size_t rows = 10;
  bool once = false;
};

struct Sample {
  Time taken;
  std::map<NodeId, Result<node::NodeStatus>> nodes;
};

// Rows that are printed in falling order of their keys.
using Table = std::multimap<double, std::string, std::greater<>>;

struct ProgramLoad {
  node::WorkerStatus total;  // With the sum of its workers' memory.
  double cores = 0;
};

// What happened between two samples.
class Frame {
 public:
  Frame(const Sample& before, const Sample& after, const catalog::ClusterMap& map)
      : seconds_(std::chrono::duration<double>(after.taken - before.taken).count()),
        troubles_(describe_troubles(after.nodes, map)) {
    for (const auto& [id, status] : after.nodes) {
      const auto earlier = before.nodes.find(id);
      if (!status.ok()) {
        silent_.push_back(id);
      } else if (earlier != before.nodes.end() && earlier->second.ok() &&
                 earlier->second->pid == status->pid) {
        add_node(id, *earlier->second, *status);
      }
    }
  }

  void print(const ArrayNames& names, std::size_t rows) const {
    if (!silent_.empty()) fmt::print("No answer from {}.\n\n", name_of(silent_));
    if (!troubles_.empty()) fmt::print("{}\n\n", fmt::join(troubles_, "\n"));
    print_table(fmt::format(kNodeRow, "NODE", "NODE CPU", "BODY CPU", "THREADS", "MEMORY",
                            "WRITTEN/S", "DATA"),
                nodes_, rows);
    fmt::print("\n");
    print_table(fmt::format(kProgramRow, "PROGRAM", "NAME", "USER", "CLASS", "CPU", "MEMORY",
                            "LOCAL", "FETCHED", "SHIPPED", "ACTIVITY"),
                program_table(), rows);
    fmt::print("\n");
    print_table(fmt::format(kBlockRow, "REQUESTS/S", "NODE", "BLOCK", "ARRAY"), block_table(names),
                rows);
  }

  bool names_suffice(const ArrayNames& names) const {
    return std::ranges::all_of(hot_,
                               [&](const auto& hot) { return names.contains(hot.second.array); });
  }

 private:
  static constexpr std::string_view kNodeRow = "{:<5} {:>8} {:>8} {:>7} {:>10} {:>10} {:>10}";
  static constexpr std::string_view kProgramRow =
      "{:<16}  {:<16} {:<10} {:<10} {:>6} {:>10} {:>5} {:>7} {:>7}  {}";
  static constexpr std::string_view kBlockRow = "{:>10} {:>5} {:>10}  {}";

  static std::string percent(double fraction) { return fmt::format("{:.0f}%", 100 * fraction); }

  static std::string activity_of(const node::WorkerStatus& worker) {
    if (worker.is_idle) return "idle";
    const std::string& text = worker.activity.text;
    return worker.hindrance.empty() ? text.substr(0, text.find(';')) : worker.hindrance;
  }

  static void print_table(const std::string& heading, const Table& table, std::size_t rows) {
    fmt::print("{}\n", heading);
    auto row = table.begin();
    for (std::size_t shown = 0; shown < std::min(rows, table.size()); ++shown) {
      fmt::print("{}\n", (row++)->second);
    }
    if (table.size() > rows) fmt::print("and {} more\n", table.size() - rows);
  }

  void add_node(NodeId id, const node::NodeStatus& before, const node::NodeStatus& after) {
    double body_cores = 0;
    std::uint64_t memory = 0;
    for (const node::WorkerStatus& worker : after.workers) {
      const auto earlier = std::ranges::find(before.workers, worker.pid, &node::WorkerStatus::pid);
      const double used = earlier == before.workers.end() ? 0 : earlier->processor_seconds;
      const double cores = std::max(0.0, worker.processor_seconds - used) / seconds_;
      body_cores += cores;
      memory += worker.memory_bytes;
      const auto [program, is_new] = programs_.try_emplace(worker.program, ProgramLoad{worker});
      program->second.cores += cores;
      node::WorkerStatus& total = program->second.total;
      if (!is_new) total.memory_bytes += worker.memory_bytes;
      if (total.hindrance.empty()) total.hindrance = worker.hindrance;
    }
    const double cores = (after.processor_seconds - before.processor_seconds) / seconds_;
    const auto written = after.store.blobs.bytes_written - before.store.blobs.bytes_written;
    nodes_.emplace(
        cores + body_cores,
        fmt::format(
            kNodeRow, number(id), percent(cores), percent(body_cores), after.threads,
            format_bytes(memory),
            format_bytes(static_cast<std::uint64_t>(static_cast<double>(written) / seconds_)),
            format_bytes(after.store.blobs.bytes_held)));
    for (const blocks::HotBlock& block : after.store.hot_blocks) hot_.emplace_back(id, block);
  }

  Table program_table() const {
    Table table;
    for (const auto& [id, program] : programs_) {
      const node::WorkerStatus& total = program.total;
      const node::Activity& calls = total.activity;
      const auto all = static_cast<double>(calls.local + calls.fetched + calls.shipped);
      const auto share = [all](std::uint64_t count) {
        return all == 0 ? "-" : percent(static_cast<double>(count) / all);
      };
      table.emplace(
          program.cores,
          fmt::format(kProgramRow, name_of(id), total.label,
                      total.user.empty() ? "operator" : total.user, class_name(total.program_class),
                      percent(program.cores), format_bytes(total.memory_bytes), share(calls.local),
                      share(calls.fetched), share(calls.shipped), activity_of(total)));
    }
    return table;
  }

  Table block_table(const ArrayNames& names) const {
    Table table;
    for (const auto& [node, hot] : hot_) {
      const auto name = names.find(hot.array);
      table.emplace(
          hot.requests_per_second,
          fmt::format(kBlockRow, fmt::format("{:.0f}", hot.requests_per_second), number(node),
                      hot.block, name == names.end() ? "(private or removed)" : name->second));
    }
    return table;
  }

  double seconds_;
  std::vector<std::string> troubles_;
  std::vector<NodeId> silent_;
  Table nodes_;
  std::map<ProgramId, ProgramLoad> programs_;
  std::vector<std::pair<NodeId, blocks::HotBlock>> hot_;
};

Sample take_sample(Connection& connection) {
  return {connection.transport().scheduler().now(),
          connection.ask_each(connection.node_ids(), node::GetStatus{})};
}

// It doesn't wait, as the catalog may have no majority just when the picture is most wanted.
void follow_members(StoreConnection& store, const Sample& sample) {
  const auto knows_more = [&](const auto& node) {
    return node.second.ok() && node.second->store.map_version > store.map().version;
  };
  if (std::ranges::any_of(sample.nodes, knows_more)) store.refresh_map_in_background();
}

void learn_names(StoreConnection& store, ArrayNames& names) {
  const auto arrays =
      store.ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, std::string());
  if (!arrays.ok()) return;  // The rest of the picture is still of use.
  for (const catalog::ArrayInfo& array : *arrays) names[array.id] = array.name;
}

Status top(const TopOptions& options) {
  const auto store = StoreConnection::open(options.cluster_file);
  if (!store.ok()) return store.status();
  Connection& connection = (*store)->connection();
  const bool repeats = !options.once && ::isatty(STDOUT_FILENO) != 0;
  ArrayNames names;
  Sample before = take_sample(connection);
  while (true) {
    connection.sleep(
        std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options.interval_s)));
    Sample after = take_sample(connection);
    follow_members(**store, after);
    const Frame frame(before, after, (*store)->map());
    if (!frame.names_suffice(names)) learn_names(**store, names);
    if (repeats) fmt::print("\033[H\033[J");
    frame.print(names, options.rows);
    std::fflush(stdout);
    if (!repeats) return {};
    before = std::move(after);
  }
}

}  // namespace

Action define_top(CLI::App& command) {
  const auto options = std::make_shared<TopOptions>();
  add_cluster_options(command, options->cluster_file);
  command.add_option("--interval", options->interval_s, "Seconds between pictures")
      ->check(CLI::Range(0.1, 3600.0).description(""))
      ->capture_default_str();
  node::add_number_option(command, "--rows", options->rows, "The most rows in each table")
      ->capture_default_str();
  command.add_flag("--once", options->once, "Print one picture, as when not on a terminal");
  return [options] { return top(*options); };
}

}  // namespace tarn::cli
