#pragma once

#include "support/test_host.hpp"
