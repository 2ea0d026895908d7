#ifndef FURLONG_VERSION_H
#define FURLONG_VERSION_H

// The release of these headers. The build reads it from this line.
#define FURLONG_VERSION "0.5.0"

#ifdef __cplusplus
extern "C" {
#endif

// The release of the library that the program runs with. Every Furlong library has this function.
const char* furlong_get_version(void);

#ifdef __cplusplus
}
#endif

#endif
