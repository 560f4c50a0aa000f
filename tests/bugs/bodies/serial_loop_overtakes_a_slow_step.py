"""A serial loop waits its turn behind another thread's exclusive step, while that waits for an alarm."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <semaphore.h>
#include <sys/stat.h>
#include <csignal>
#include <future>
#include <thread>
int visits;
sem_t rung;
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{4});
  std::promise<void> locked;
  const std::jthread stepper([&] {
    tarn::step(tarn::exclusive(a), [&] {
      locked.set_value();
      sem_init(&rung, 0, 0), std::signal(SIGALRM, [](int) { sem_post(&rung); }), alarm(5);
      while (sem_wait(&rung) != 0) {}
      a(0) = 7;
    });
  });
  locked.get_future().wait();
  try {
    tarn::forall(Domain{1}, [=](Index) { umask(022), a(1) = a(0) + ++visits; });  // Only the program can run it.
    std::printf("%ld", +a(1));
  } catch (const std::exception& error) { show(error); }
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "8", account(done))
