#pragma once

#include "support/child_process.hpp"
