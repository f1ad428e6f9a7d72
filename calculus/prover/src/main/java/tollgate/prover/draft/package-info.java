/**
 * What the prover's passes share: a program in the kernel's terms that has no proof yet.
 *
 * <p>A draft differs from a finished program in three ways. Every slot is a variable's number,
 * unique in the whole draft, so there are no frames and a body's captures are left empty. A {@code
 * New} binds one name. Shapes, reserves and costs are placeholders. The passes keep what they learn
 * about a term in identity maps, because two equal terms in different places are different sites.
 */
package tollgate.prover.draft;
