#include "native/graphs.hpp"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <fstream>
#include <functional>
#include <thread>

#include "caller/dynamic/graphs/graph.hpp"
#include "native/expressions.hpp"
#include "native/handle.hpp"
#include "node/confinement.hpp"

namespace tarn::python {
namespace {

using dynamic::Shape;

using GivenTask = std::tuple<Shape, Index, bool, bool, bool>;
using GivenBox = std::tuple<Index, Shape, Shape>;

std::vector<dynamic::Bundle> cut(std::vector<GivenTask> given, const Shape& wanted) {
  std::vector<dynamic::GraphTask> tasks;
  tasks.reserve(given.size());
  for (auto& [inputs, layer, is_repeatable, is_read, is_light] : given)
    tasks.push_back({std::move(inputs), layer, is_repeatable, is_read, is_light});
  return dynamic::cut_into_bundles(tasks, wanted);
}

// An abandoned call may outlive it.
struct SharedJob {
  std::shared_ptr<dynamic::GraphJob> job;

  void add(const dynamic::Bundle& bundle, std::string code, Shape parts,
           const std::vector<GivenBox>& boxes, const Shape& more_kept) {
    dynamic::Work& work =
        job->work.emplace_back(dynamic::Work{bundle, std::move(code), std::move(parts)});
    work.bundle.kept.insert(work.bundle.kept.end(), more_kept.begin(), more_kept.end());
    for (const auto& [array, first, extents] : boxes)
      work.boxes.emplace_back(array, dynamic::Region{first, extents});
  }

  std::vector<Object> run(const std::vector<Formula>& arrays, std::vector<std::string> parts,
                          Shape wanted, Shape targets) {
    for (const Formula& whole : arrays) job->arrays.push_back(whole.expression->array);
    job->parts = std::move(parts);
    job->wanted = std::move(wanted);
    job->targets = std::move(targets);
    // It writes only to hidden arrays, so no later call need wait for it once it is abandoned.
    const auto values = std::make_shared<std::vector<std::string>>();
    run_reading(sources_of(arrays), [values, job = job] {
      // What tasks print goes to C's stream, which Python flushes only as it exits.
      const absl::Cleanup show_output = [] { std::fflush(stdout); };
      *values = dynamic::run_graph(*job, stop_if_abandoned);
    });
    std::vector<Object> results;
    for (std::string& value : *values) {
      const std::string last_copy = std::move(value);
      results.push_back(
          Object::owning(PyByteArray_FromStringAndSize(last_copy.data(), std::ssize(last_copy))));
    }
    return results;
  }
};

SharedJob new_job(const Object& /*type*/, std::string what, std::string command,
                  std::string common) {
  return {std::make_shared<dynamic::GraphJob>(
      dynamic::GraphJob{std::move(what), std::move(command), std::move(common)})};
}

bool is_running(Index thread) {
  std::string facts;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat"), facts);
  return facts.find(") R ") != std::string::npos;
}

// OpenBLAS prepares for a fork by ending its threads, and hangs if another thread is using them. So
// this holds the GIL until Python's other threads have stopped, or else prepares no library.
Index fork_program(Shape threads) {
  PyOS_BeforeFork();
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  while (std::erase_if(threads, std::not_fn(is_running)), !threads.empty()) {
    if (std::chrono::steady_clock::now() > end) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  const pid_t child = threads.empty() ? ::fork() : ::_Fork();
  child == 0 ? PyOS_AfterFork_Child() : PyOS_AfterFork_Parent();
  return child;
}

// For a fork of the program, which has one thread.
bool confine_fork(const std::string& folder) {
  const node::FileRules rules{.readable = {"/"},
                              .writable = node::without_links({folder, "/dev/null"}),
                              .allows_moves = true};
  return node::restrict_files(rules).ok() &&
         node::restrict_system_calls(node::Confined::kFileProcess).ok();
}

}  // namespace

void define_graphs(const Scope& module) {
  module.add_class<dynamic::Bundle>("tarn._native.Bundle")
      .property("tasks", [](const dynamic::Bundle& self) { return self.tasks; })
      .property("kept", [](const dynamic::Bundle& self) { return self.kept; });
  module.def("cut_into_bundles", cut);
  module.def("fork_program", fork_program);
  module.def("confine_fork", confine_fork);
  module.add_class<SharedJob>("tarn._native.GraphJob")
      .def("__new__", new_job)
      .def("add", &SharedJob::add)
      .def("run", &SharedJob::run);
}

}  // namespace tarn::python
