# A field in the geometry and in the stream state, and a use for an entry's spare words.
s|// Later releases add fields here\.$|std::uint64_t added_field = 7;|
s|_spare_word = 0;|_spare_word = 7;|
