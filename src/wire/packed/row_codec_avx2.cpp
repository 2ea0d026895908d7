#include "wire/packed/row_kernel.hpp"

namespace furlong {

#if defined(__x86_64__)
constinit const RowCodec kAvx2RowCodec = RowKernel<4>::make_codec("avx2");
#endif

}  // namespace furlong
