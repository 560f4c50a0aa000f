// Takes the caller's own writes, and saves or drops a workspace's.
#include "worker/save.hpp"
#include "worker/service/service.hpp"

namespace tarn::worker {

void serve_writes(Service& service) {
  service.serve_in_launch<Deliver>([](const auto& launch, Deliver request, Done<> done) {
    launch->loop_side().courier.accept(std::move(request), std::move(done));
  });
  service.serve<SaveStep>([&service](const SaveStep& request, Done<SaveStep::Reply> done) {
    OpenWorkspace* const open = service.workspaces().find(request.after);
    if (open == nullptr) return done(no_longer_here());
    done = open->saves.admit(request.step, std::move(done));
    if (!done) return;
    save_step(service.host(), open->workspace, request,
              service.begin_transfer(request.after, std::move(done)));
  });
  service.serve<CloseWorkspace>([&service](const CloseWorkspace& request, Done<> done) {
    service.workspaces().close(request.workspace, std::move(done));
  });
}

}  // namespace tarn::worker
