#include "native/graphs.hpp"

#include "caller/dynamic/graphs/graph.hpp"
#include "native/expressions.hpp"
#include "native/handle.hpp"

namespace tarn::python {
namespace {

namespace py = pybind11;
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

using SharedJob = std::shared_ptr<dynamic::GraphJob>;

void add_work(const SharedJob& job, const dynamic::Bundle& bundle, std::string code, Shape parts,
              const std::vector<GivenBox>& boxes) {
  dynamic::Work& work = job->work.emplace_back(bundle, std::move(code), std::move(parts));
  for (const auto& [array, first, extents] : boxes)
    work.boxes.emplace_back(array, dynamic::Region{first, extents});
}

py::list run_job(const SharedJob& job, const std::vector<Formula>& arrays,
                 std::vector<std::string> parts, Shape wanted, bool writes) {
  for (const Formula& whole : arrays) job->arrays.push_back(whole.expression->array);
  job->parts = std::move(parts);
  job->wanted = std::move(wanted);
  job->writes = writes;
  // It writes only to hidden arrays, so no later call need wait for it once it is abandoned.
  std::vector<std::string> values = call(Effect::kReads, [job] {
    return library::preparing([&] { return dynamic::run_graph(*job, stop_if_abandoned); });
  });
  py::list results;
  for (std::string& value : values) results.append(py::bytearray(std::exchange(value, {})));
  return results;
}

}  // namespace

void define_graphs(py::module_& module) {
  py::class_<dynamic::Bundle>(module, "Bundle")
      .def_readonly("tasks", &dynamic::Bundle::tasks)
      .def_readonly("kept", &dynamic::Bundle::kept);
  module.def("cut_into_bundles", cut);
  py::class_<dynamic::GraphJob, SharedJob>(module, "GraphJob")
      .def(py::init<std::string, std::string, std::string>())
      .def("add", add_work)
      .def("run", run_job);
}

}  // namespace tarn::python
