use proc_macro::TokenStream;

#[proc_macro]
pub fn unchanged(tokens: TokenStream) -> TokenStream {
    tokens
}
