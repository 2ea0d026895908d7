#include "furlong/version.h"

const char* furlong_get_version() { return FURLONG_VERSION; }
