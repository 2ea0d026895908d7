#include "os/close_on_fork.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <mutex>
#include <set>

namespace furlong {
namespace {

struct Registry {
  std::mutex mutex;
  std::set<int> descriptors;
};

Registry& get_registry() {
  // Never destroyed, because objects with static storage may own descriptors.
  static auto* const registry = new Registry;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
  return *registry;
}

// Replacing a descriptor keeps its number reserved for the destructor that closes it.
void replace_descriptors_in_child() noexcept {
  Registry& registry = get_registry();
  const int null_descriptor = open("/dev/null", O_RDONLY | O_CLOEXEC);
  for (const int descriptor : registry.descriptors) dup3(null_descriptor, descriptor, O_CLOEXEC);
  close(null_descriptor);
  registry.mutex.unlock();
}

}  // namespace

void add_close_on_fork(int descriptor) {
  Registry& registry = get_registry();
  [[maybe_unused]] static const int result = pthread_atfork(
      [] { get_registry().mutex.lock(); }, [] { get_registry().mutex.unlock(); }, replace_descriptors_in_child);
  const std::scoped_lock lock(registry.mutex);
  registry.descriptors.insert(descriptor);
}

void remove_close_on_fork(int descriptor) noexcept {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.descriptors.erase(descriptor);
}

}  // namespace furlong
