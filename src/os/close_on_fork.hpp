#pragma once

namespace furlong {

// Linux has no close-on-fork flag. A child of fork shares its parent's flock locks and bound ports, and would keep a
// dead writer's successor from starting. In such a child, each descriptor in this set refers to /dev/null instead.
void add_close_on_fork(int descriptor);
void remove_close_on_fork(int descriptor) noexcept;

}  // namespace furlong
