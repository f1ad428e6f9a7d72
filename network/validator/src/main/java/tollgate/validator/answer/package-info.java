/** How a validator answers, or says that it cannot for now. */
package tollgate.validator.answer;
